# No fault: the question takes in the routers' start-up.
fabric: frr
flags: [ci, complete, from_start_up]
lost: none
