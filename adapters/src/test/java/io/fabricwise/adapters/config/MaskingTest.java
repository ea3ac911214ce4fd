package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.adapters.config.ConfigSource.Edit;
import io.fabricwise.adapters.config.ConfigSource.Revision;
import io.fabricwise.adapters.config.Masking.Shown;
import io.fabricwise.adapters.frr.FrrDialect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MaskingTest {
  @TempDir Path folder;

  private static List<Shown> read(Masking masking, String text) {
    return masking.read("leaf-1.conf", text.lines().toList(), new FrrDialect(Set.of("leaf-1")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "%s admin",
        "%s 10.0.0.9",
        "%s: admin",
        "%s=",
        "%s mtu 1500\n  shutdown",
        "bindpw %s",
        "ipmitool -H 10.0.0.9 -U admin -P %s power on",
        "smux peer .1.3.6.1.4.1.3317.1.2.2 %s",
        "proxy -v 2c -c %s 192.0.2.9 .1.3",
        "set mgt-config users ops phash %s",
        "mysql -uroot -p%s",
        "10.0.0.9 %s 3",
        "WIFI=%s",
        "{\"wpa\":\"%s\"}",
        "<bind>%s</bind>",
        "logins:\n  - %s",
        "login: |\n  %s and more\n    and more",
        "ipmitool -P \\\n%s power on",
        "realm %s\n  mtu 1500",
        "router bgp 65001\n neighbor 10.0.0.1 tcp-ao %s",
        "logins:\n  switch: %s",
        "\"logins\": {\n  \"dev\": \"%s\"\n}",
        "[passwords]\nswitch = %s",
        "[passwords.prod]\nenable = %s",
        "[logins]\nswitch = %s",
        "[logins]\nswitch %s",
        "[logins] ; lab\n  mtu 1500\n  enable %s",
        "ssl.key.file=\n[logins]\nswitch %s",
        "password=\nlogins {\nswitch %s\n}",
        "logins\n  switch %s",
        "logins:\n- switch %s",
        "logins:\n- name: a\n  hostname: %s",
        "DEV=%s",
        "set SWITCH %s",
        "set switch %s",
        "edit snmp\nset community %s authorization read-only",
        "set community %s",
        "DEV %s",
        "set enable %s",
        "enable %s",
        "hostname 10.0.0.1:161:APC:%s",
        "<logins>\nswitch %s\n</logins>",
        "<a><logins kind=\"lab\">\n<b>1</b>\nswitch %s",
        "enable = %s",
        "switch,%s",
        "interface,%s",
        "port;%s",
        "switch\t%s",
        "enable\t%s\t10.0.0.9",
        "[ logins ]\nhostname = %s",
        "[2fa]\nport = %s",
        "[vlan]\n[logins 'lab']\nswitch %s",
        "[logins]\n[10, 20]\nswitch %s",
        "{\n\"logins\": {\n\"hostname\": \"%s\"\n}\n}",
        "logins {\nvlan {\n}\nswitch %s\n}",
        "{\"switch\": \"%s\"}",
        "router bgp 65001\n neighbor 10.0.0.1 remote-as 2 ! login is %s",
        "router bgp 65001\n neighbor 10.0.0.1 activate !%s",
        "router bgp 65001\n neighbor 10.0.0.1 shutdown message login is %s",
        "router bgp 65001\n bgp shutdown message login is %s",
        "route-map IN permit 5\n match ip address prefix-list DC # login is %s",
        "ip route 10.0.4.0/24 blackhole # login is %s"
      })
  void anArgumentOfAnyShapeIsMasked(String form) {
    for (String secret :
        List.of(
            "swordfish",
            "SWORDFISH",
            "sword-fish",
            "Tr0ub4dor&3",
            "20270104",
            "mysecret",
            "no,way")) {
      assertThat(read(Masking.DEFAULT, form.formatted(secret)).toString())
          .contains(Secrets.MASK)
          .doesNotContain(secret);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "no ip forwarding | no ip forwarding",
        "neighbor SPINES maximum-prefix 100 | neighbor SPINES maximum-prefix 100",
        "ip route 10.0.0.0/8 10.1.1.1 table 7 | ip route 10.0.0.0/8 10.1.1.1 table 7",
        "set as-path prepend 65001 | set as-path prepend 65001",
        "neighbor SPINES password 7 hunter2 | neighbor SPINES password <masked>",
        "description to the old lab | description to <masked>",
        "permit gre any host 192.0.2.9 | permit gre any host 192.0.2.9",
        "announce route 10.0.4.0/24 next-hop 10.1.1.1 | announce route 10.0.4.0/24 next-hop 10.1.1.1",
        "ntp server 192.0.2.9 | ntp <masked> 192.0.2.9",
        "frobnicate 192.0.2.9 | <masked> 192.0.2.9",
        "interface: eth0 | interface: eth0",
        "mtu = 9000 | mtu = 9000",
        "switch = leaf-1 | switch = <masked>",
        "bindpw network | bindpw <masked>",
        "proxy -v 2c -c s3cr3t 192.0.2.9 .1.3 | proxy <masked> 192.0.2.9 <masked>"
      })
  void whatCannotBeASecretIsKept(String line, String recorded) {
    assertThat(read(Masking.DEFAULT, line)).extracting(Shown::text).containsExactly(recorded);
  }

  @Test
  void whatFollowsAnUnknownBlockIsReadableAgain() {
    assertThat(read(Masking.DEFAULT, "logins {\nswitch a\n}\nswitch leaf-1").getLast().text())
        .isEqualTo("switch leaf-1");
  }

  @Test
  void aLineWithNothingMaskedCanBeCitedByItsText() {
    assertThat(read(Masking.DEFAULT, "acl edge\n deny 10.3.135.0/24").getLast().tuple())
        .isEqualTo(
            new Outline.Line(2, List.of("acl edge"), "deny 10.3.135.0/24")
                .statement("leaf-1.conf")
                .tuple());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "neighbor 10.0.0.1 local-as 3 no-prepend replace-as",
        "neighbor 10.0.0.1 allowas-in origin",
        "neighbor 10.0.0.1 shutdown message back at 5"
      })
  void aLineWithOptionsIsStillUnderstood(String line) {
    assertThat(read(Masking.DEFAULT, "router bgp 1\n " + line).getLast().tuple().relation())
        .isEqualTo("neighbor");
  }

  @Test
  void aFingerprintOutlivesARestartButCannotBeMadeWithoutTheKey() throws IOException {
    Path key = folder.resolve("state/mask.key");
    List<Shown> first = read(Masking.withKeyIn(key), "bindpw hunter2");

    assertThat(read(Masking.withKeyIn(key), "bindpw hunter2")).isEqualTo(first);
    assertThat(read(Masking.withKeyIn(key), "bindpw hunter3")).isNotEqualTo(first);
    assertThat(read(Masking.withKeyIn(folder.resolve("other")), "bindpw hunter2"))
        .isNotEqualTo(first);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
        .isEqualTo("rw-------");
  }

  @Test
  void aKeyThatCouldBeGuessedIsRefused() throws IOException {
    Path key = Files.writeString(folder.resolve("mask.key"), "abc");

    assertThatThrownBy(() -> Masking.withKeyIn(key)).hasMessageContaining("too short");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "env:\n- name: DB_PASSWORD\n  value: hunter2\n- name: SITE\n  value: lisbon",
        "env:\n  - value: lisbon\n  - value: hunter2\n\n    name: API_KEY_PROD",
        "[\n {\n  \"name\": \"token\",\n  \"value\": \"hunter2\"\n },\n \"lisbon\"\n]",
        "<p>\n <name>db.password</name>\n <value>hunter2</value>\n</p>\n<site>lisbon</site>",
        "[a]\nname = secret\nvalue = hunter2\n[b]\nsite = lisbon",
        "host,password,port\nleaf-1,x,22\n\nleaf-2,hunter2,22\nlisbon",
        "lisbon\n# host\tAPI key\nleaf-1\thunter2",
        "| host | Password |\n|---|---|\n| leaf-1 | hunter2 |\n\nlisbon",
        "host   password\nleaf-1 hunter2\n\nsite lisbon",
        "host,ip:port,password\nleaf1,10.0.0.1:22,hunter2\nlisbon",
        "lisbon\nhost user password\n------------\nleaf1 bob hunter2\nleaf2 hunter2",
        "host user password\nleaf1 bob x\nleaf2 hunter2\n# old\nleaf3 bob hunter2\n\nlisbon",
        "host   user  password\nleaf1        hunter2\n\nlisbon",
        "edit snmp\nset community hunter2 authorization read-only\nlisbon",
        "snmp:\n  community-list:\n    - hunter2\nlisbon",
        "set snmp community-list hunter2\n\nlisbon",
        "define( 'API_KEY_PROD', 'hunter2' );\nlisbon",
        "define( 'API_KEY_PROD',\n  'hunter2' );\n\nlisbon",
        "setenv  API_KEY_PROD  hunter2\nlisbon",
        "fastcgi_param API_KEY_PROD hunter2;\nlisbon",
        "set $api_key_prod hunter2;\nlisbon",
        "variable \"api_key_prod\" {\n  description = \"a\"\n  default = \"hunter2\"\n}\nlisbon",
        "resource \"vault_secret\" \"db\" {\n  path = \"a\"\n  data = \"hunter2\"\n}\nlisbon"
      })
  void aSecretThatAHeaderOrAnotherSettingNamesIsMaskedInAnyFile(String text) {
    assertThat(read(Masking.DEFAULT.exceptIn(List.of("*")), text).toString())
        .doesNotContain("hunter2")
        .contains("lisbon");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "app.auth-server.password: >\n  hunter2",
        "services.auth-proxy.password =\n  \"hunter2\";",
        "server.ssl.key-store.password=\\\nhunter2",
        "ldap.auth-servers.passwords:\n- hunter2",
        "{\n \"app.auth-server.password\":\n   \"hunter2\"\n}",
        "Prod auth-server password:\n  hunter2",
        "module \"auth-server\" {\n  source = \"a\"\n  password = <<EOF\nhunter2\nEOF\n}",
        "hostname  password hunter2",
        "no neighbor password hunter2",
        "snmp-server match community hunter2",
        "# old password:\rhunter2"
      })
  void whatStandsBeforeAKeywordDoesNotUnmaskItsValue(String text) {
    List<String> lines = Outline.lines(text + "\n\nlisbon\n");

    assertThat(Masking.DEFAULT.exceptIn(List.of("*")).read("app", lines, Dialect.LINES).toString())
        .doesNotContain("hunter2")
        .contains("lisbon");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "password.txt: |\n  hunter2",
        "jwt.secret.value:\n  hunter2",
        "api.tokens.prod:\n- hunter2",
        "db.password.prod=\\\nhunter2",
        "app.auth.password: >\n  hunter2",
        "secrets.example.com/db[0]: !vault |\n  hunter2",
        "{\n \"credentials.json\":\n \"hunter2\"\n}",
        "Password of the database:\n  hunter2",
        "auth.settings:\n  password = <<EOF\nhunter2\nEOF",
        "module \"auth-server\" {\n  password = hunter2\n}",
        "host  user  password\na  b  c\n\nd  e  hunter2",
        "host user password\na b c\n\n\nd e f\ng hunter2"
      })
  void aValueIsMaskedToItsEndWhereverItsNameHasTheKeyword(String text) {
    whatStandsBeforeAKeywordDoesNotUnmaskItsValue(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ssl.key.file=\n\n[passwords]\nalice = hunter2\n[site]",
        "password=\n[tokens]\nci = hunter2\n[site]",
        "server:\n  ssl.key.file:\npassword: |\n  hunter2",
        "db:\n  password:\ntokens:\n  ci: hunter2",
        "[app]\n  ssl.key.file=\n\n  [[passwords]]\n  alice = hunter2\n[site]",
        "[app]\n  password=\n  [[tokens]]\n  ci = hunter2\n  [[site]]",
        "key.a=\n<password>\nhunter2\n</password>",
        "key.a=it's\n[passwords]\nbob = it's\nalice = hunter2\n[site]"
      })
  void aLineThatIsTakenForAValueStillMarksTheSecretsBelowIt(String text) {
    whatStandsBeforeAKeywordDoesNotUnmaskItsValue(text);
  }

  @Test
  @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
  void aSecretInTheVeryPlaceOfANameIsMasked() {
    assertThat(read(Masking.DEFAULT, "switch hunter2").toString()).doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"description ask <auth-team@example.com>", "description key [", "[passwords]"})
  void aLineThatSeemsToOpenASecretChangesNoOther(String opening) throws IOException {
    String rest = "\nrouter bgp 1\n network 10.1.0.0/16\n maximum-paths 4\n";
    for (Dialect dialect : List.of(Dialect.LINES, new FrrDialect(Set.of("leaf-1")))) {
      Statements statements = new Statements(Masking.DEFAULT, dialect);
      save(statements, rest);

      assertThat(save(statements, opening + rest)).containsExactly(1);
      assertThat(save(statements, rest)).containsExactly(1);
    }
  }

  /** Returns the numbers of the lines that came or went. */
  private static List<Integer> save(Statements statements, String text) throws IOException {
    Edit edit = new Edit("leaf-1.conf", text.getBytes(UTF_8), new Revision("r", "ops"));
    return statements.apply(Map.of(edit.file(), edit)).stream()
        .map(step -> step.line().line())
        .toList();
  }

  @Test
  void aRoutersCommandsCountInAFolderThatIsNamedForSecrets() {
    List<String> lines = List.of("router bgp 1", "hostname hunter2");

    assertThat(Masking.DEFAULT.read("private/r1.conf", lines, new FrrDialect(Set.of("r1"))))
        .extracting(Shown::text)
        .containsExactly("router bgp 1", Secrets.MASK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "acl PRIV_NETS permit 10.0.0.0/8",
        "match community PRIV_NETS exact-match",
        "ip community-list standard AUTH_IN permit 65000:1",
        "set community no-export",
        "set community DRAINED members 65000:1"
      })
  void aNameThatHoldsAKeywordHidesNoPolicy(String line) {
    assertThat(read(Masking.DEFAULT.exceptIn(List.of("*")), line))
        .extracting(Shown::text)
        .containsExactly(line);
  }

  @ParameterizedTest
  @ValueSource(strings = {"no neighbor PRIV shutdown", "ip prefix-list  KEYS seq 5 deny any"})
  void aCommandKeepsANameThatIsAKeyword(String line) {
    assertThat(Secrets.maskAlone(line)).isEqualTo(line);
  }
}
