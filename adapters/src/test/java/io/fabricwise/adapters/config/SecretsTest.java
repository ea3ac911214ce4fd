package io.fabricwise.adapters.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        " neighbor 10.0.0.1 password hunter2",
        " neighbor SPINES password 7 hunter2",
        "! old: neighbor SPINES password hunter2",
        "enable secret 5 hunter2",
        "username ops privilege 15 secret sha512 hunter2",
        " ip ospf message-digest-key 1 md5 hunter2",
        " ip ospf authentication-key hunter2",
        " ip rip authentication string hunter2",
        " area-password clear hunter2",
        "  key-string hunter2",
        "tacacs-server host 10.0.0.9 key 7 hunter2",
        "snmp-server community hunter2 RO",
        "snmp-server host 10.0.0.9 version 2c hunter2",
        "snmp-server user ops admins v3 auth sha hunter2 priv aes hunter2",
        "set snmp community hunter2 authorization read-only",
        "snmp {\n    community hunter2 {\n    }\n}",
        "rocommunity6 hunter2 default",
        "com2sec readonly default hunter2",
        "trap2sink 10.0.0.9 hunter2",
        "createUser ops SHA hunter2 AES hunter2",
        "ops:$6$salt$hunter2:19000",
        "url = https://ops:hunter2@example.com/x",
        "url = https://hunter2@example.com/x",
        " ipv6 ospf encryption ipsec spi 500 esp aes-cbc 128 hunter2",
        " authentication-mode simple hunter2",
        "snmp-agent target-host trap address udp-domain 10.0.0.9 params securityname hunter2",
        "local-user ops irreversible-cipher hunter2",
        "header = Authorization: Basic hunter2",
        "dbpass: hunter2",
        "curl -u ops:hunter2 example.com",
        "snmpwalk -v2c -c hunter2 leaf-1",
        "notify https://hooks.example.com/services/hunter2",
        " description uplink gI6EdUSYvn8ugXOt8QQD6Yc+hunter2iZxIhp3GInSWRfWGE=",
        "wrap 000102030405060708090a0b0c0d0e0f hunter2",
        "<password>\n  hunter2\n</password>",
        "enable secret \\\n  hunter2",
        "API_TOKEN=hunter2",
        "API_KEY_PROD=hunter2",
        "export DB_PASS_2=hunter2",
        "TOKEN_GITHUB hunter2",
        "KEY2 = hunter2",
        "{\"apiKeyProd\": \"hunter2\"}",
        "<tokenOld>hunter2</tokenOld>",
        "tokens_prod:\n  leaf: hunter2",
        "[api_keys.staging]\ndev = hunter2\n[hosts]",
        "  [secrets \"lab\"]\n  dev = hunter2\n[hosts]",
        "[passwords]\n  [[prod]]\n  dev = hunter2\n[hosts]",
        "[ passwords ]\ndev = hunter2\n[ hosts ]",
        "[passwords (old)]\ndev = hunter2\n[hosts]",
        "[3rd-party-secrets]\ndev = hunter2\n[hosts]",
        "[hosts.'lab-1'.passwords]\ndev = hunter2\n[hosts]",
        "[passwords]\nall = [\n[1, 2]\n]\ndev = hunter2\n[hosts]",
        "<lab><token_prod>hunter2</token_prod></lab>",
        "ENV API_KEY_PROD hunter2",
        "setenv API_KEY_PROD hunter2",
        "define('API_KEY_PROD', 'hunter2');",
        "os.environ[\"API_KEY_PROD\"]=\"hunter2\"",
        "deploy --api-key-prod hunter2",
        "options:psk=hunter2",
        "{\"interface\": \"eth0\", \"apiKey\": \"hunter2\"}",
        "<Password>hunter2</Password>",
        "snmp:\n  communities:\n  - hunter2\n\n  - name: hunter2",
        "private_key: |\n  hunter2\n  hunter2",
        "password: |  # changed in May\n  hunter2",
        "secret:  # see the runbook\n  hunter2",
        "psk: &shared >-\n  hunter2",
        "api_token: !!str |\n  hunter2",
        "key: |2\n  hunter2",
        "password:\n# old\n  hunter2",
        "password: folded\n  hunter2",
        "secrets { # two\n  hunter2\n}",
        "\"keys\": [\n  \"hunter2\"\n]",
        "password = \"\"\"\nhunter2\n\nhunter2\n\"\"\"",
        "password: 'one\nhunter2'",
        "api_key = <<-EOT\nhunter2\nEOT",
        "password \\\nhunter2 \\\nhunter2",
        "secrets = [\n[\"hunter2\"],\n\"hunter2\"\n]",
        "<password>\nhunter2\n</password>",
        "\"password\":\n\"hunter2\",",
        "\"keys\":\n[\n\"hunter2\"\n]",
        "<password type=\"plain\"><![CDATA[\nhunter2\n]]></password>",
        "<credentials>\n<user>bob</user>\n<value>hunter2</value>\n</credentials>",
        "secret web {\n  value hunter2\n}",
        "password => [\n\"ab]cd\",\n\"hunter2\"\n]",
        "password = r\"\"\"\nhunter2\n\"\"\"",
        "password = decode(\n\"hunter2\"\n)",
        "cat > /etc/key <<EOF\nhunter2\nEOF",
        "password = \"first \\\" part\nhunter2 \\\" more\nhunter2\"",
        "secrets = [\n\"old\", # 1) until May\n\"hunter2\",\n]",
        "secret web\n{\n  value hunter2\n}",
        "<secret><rotate/>\nhunter2\n</secret>",
        "password += \"\"\"\nhunter2\n\"\"\"",
        "password.old = \"\"\"\nhunter2\n\"\"\"",
        "passwords\n  hunter2",
        "passwords:\n- a\n-\n  hunter2",
        "passwords = [ # it's May's\"\n\"old\",\n\"hunter2\"\n]",
        "secrets = [\"\"\"\nold\n\"\"\",\n\"hunter2\"\n]",
        "[passwords]\nleaf = hunter2\n\nspine = hunter2\n[hosts]",
        "---- BEGIN SSH2 ENCRYPTED PRIVATE KEY ----\nhunter2\n---- END SSH2 ENCRYPTED PRIVATE KEY ----",
        "-----BEGIN OpenVPN Static key V1-----\nhunter2\n-----END OpenVPN Static key V1-----",
        "password: \"hunter2-secret\"",
        "server \"auth.example.com:443\" hunter2",
        "password = a(hunter2",
        "password hunter2(",
        "password a<<hunter2",
        "password (hunter2",
        "password = \"hunter2",
        "password hunter2\\",
        "<password>hunter2</password>",
        "-----BEGIN OPENSSH PRIVATE KEY-----\nhunter2\n-----END OPENSSH PRIVATE KEY-----"
      })
  void masksTheSecretAndNothingAfterIt(String text) {
    List<String> lines = (text + "\nhostname leaf-1").lines().toList();

    assertThat(Secrets.mask("leaf-1.conf", lines))
        .hasSameSizeAs(lines)
        .noneMatch(line -> line.contains("hunter2"))
        .anyMatch(line -> line.endsWith(Secrets.MASK))
        .endsWith("hostname leaf-1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "! ---- BEGIN key chains ----",
        "# ---- BEGIN KEY CHAINS ----",
        "! -----BEGIN key chains"
      })
  void aBannerIsNoKey(String banner) {
    assertThat(Secrets.mask("leaf-1.conf", List.of(banner, "hostname leaf-1")))
        .endsWith("hostname leaf-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"password = <<EOT", "<password>", "password = \"\"\"", "secrets = ["})
  void masksAValueThatIsStillBeingWritten(String opening) {
    assertThat(Secrets.mask("leaf-1.conf", List.of(opening, "hunter2", "hunter2")))
        .noneMatch(line -> line.contains("hunter2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ip prefix-list SECRET seq 5 permit 10.0.0.0/8 le 24",
        "route-map DENY-KEY permit 10",
        " neighbor AUTH route-map KEYS in",
        " neighbor SPINES send-community extended",
        " set community 65000:1 additive",
        " match community DRAINED",
        " match community PRIV_NETS exact-match",
        "ip route 10.0.3.0/24 10.255.0.1 vrf AUTH_ZONE",
        "BYPASS_PORT=8080",
        "bgp community-list standard DRAINED seq 5 permit 65000:1",
        "service password-encryption",
        "ip route 10.0.3.0/24 10.255.0.1 TwentyFiveGigabitEthernet1/0/1",
        " description bypass to spine-1",
        "ip,ct_label=0x000102030405060708090a0b0c0d0e0f,actions=drop",
        "cookie=0x1f,table=1,priority=500,ip,nw_dst=10.0.3.0/24,actions=drop"
      })
  void leavesPolicyAlone(String line) {
    assertThat(Secrets.mask("leaf-1.conf", List.of(line))).containsExactly(line);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ppp/chap-secrets",
        "secrets.yml",
        "secrets/radius",
        "tls.key",
        "passwd",
        "secrets.yml.j2",
        "secrets-prod.yml",
        "api_keys.prod.yml",
        "secrets - Copy.yml",
        "secrets (1).yml",
        "secrets2.yml",
        "secret copy 2.yml",
        "secret (1).yml.1",
        "Copy of secrets.yml",
        "router passwords.txt",
        "dbPasswords.txt",
        "secret.yml.old",
        "private (1)/radius",
        "credentials/prod"
      })
  void masksAllOfAFileThatIsNamedForSecrets(String file) {
    assertThat(Secrets.mask(file, List.of("ops * hunter2 *"))).containsExactly(Secrets.MASK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaf-1 (1).conf", "key-chains.conf", "token ring.txt", "bypass2.conf"})
  void leavesOtherFilesAlone(String file) {
    assertThat(Secrets.mask(file, List.of("mtu 9000"))).containsExactly("mtu 9000");
  }
}
