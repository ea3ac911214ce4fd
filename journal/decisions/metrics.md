# Metrics that cost a record nothing

At 400,000 changes a second in batches of one or two, a counter for each batch is a counter for each record. So only frames and HTTP
requests move a meter. Everything else is read at scrape time: the rate of changes is the growth of the streams' confirmed lengths.

Lag and gaps could have come from the code behind `status`, which would keep the two alike. But that makes three reads of every device
across the cluster, on each node at each scrape, and fails just when peers are down. Each node reads its own store instead. It then has two
ways to mislead, and both are closed: it reports no lag while it is catching up or cut off, and it names only the 20 worst devices, so a
dead agent host cannot make thousands of series.

Prometheus got a role of its own. A reader's credential would have let the monitoring host export all configuration and traffic.
