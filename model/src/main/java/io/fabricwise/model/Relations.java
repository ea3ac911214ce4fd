package io.fabricwise.model;

/** The names of the relations that diagnosis understands. docs/model.md gives their fields. */
public final class Relations {
  /** The device that describes the fabric. */
  public static final String INVENTORY_DEVICE = "inventory";

  /** The device that holds sampled traffic, as {@link #SAMPLED}. */
  public static final String SAMPLES_DEVICE = "samples";

  public static final String SAMPLED = "sampled";

  public static final String RACK = "rack";
  public static final String CONTROLLER = "controller";
  public static final String MONITOR = "monitor";
  public static final String REPOSITORY = "repository";

  public static final String ACL = "acl";
  public static final String REWRITE = "rewrite";
  public static final String ROUTE = "route";
  public static final String MEMBER = "member";
  public static final String FLOW = "flow";
  public static final String OUTLET = "outlet";
  public static final String LINK = "link";
  public static final String ATTACHED = "attached";
  public static final String PORT_DOWN = "port_down";
  public static final String TABLE_FULL = "table_full";
  public static final String REJECTED = "rejected";

  public static final String LINK_DOWN = "link_down";
  public static final String SWITCH_DOWN = "switch_down";

  public static final String RETIRED = "retired";

  /** A value field of a base tuple. If true, the tuple only connects other things. */
  public static final String PLUMBING = "plumbing";

  /** A value field of a {@link #LINK}. If true, its failure would not show. */
  public static final String UNSEEN = "unseen";

  public static final String DEPLOY = "deploy";
  public static final String FAILOVER = "failover";
  public static final String RULE = "rule";
  public static final String DECLARATION = "declaration";

  private Relations() {}
}
