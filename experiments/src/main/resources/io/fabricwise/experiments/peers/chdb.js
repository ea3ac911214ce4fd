// Answers the two kinds of HTTP call that ClickHouse.java makes, with the embedded engine.
const { Session } = require("chdb");
const { writeFileSync } = require("node:fs");
const { createServer } = require("node:http");
const { buffer } = require("node:stream/consumers");

const [port, folder] = process.argv.slice(1);
const idle = [];

function open() {
  const session = new Session(folder);
  session.query("CREATE DATABASE IF NOT EXISTS peers ENGINE = Atomic");
  session.query("USE peers");
  session.query("SET max_threads = 2, use_uncompressed_cache = 1, async_insert = 0");
  return session;
}

createServer(async (request, response) => {
  const body = await buffer(request);
  const session = idle.pop() ?? open();
  try {
    let sql;
    if (request.url !== "/") {
      // The binding takes only text formats from memory.
      writeFileSync(`${folder}.rows`, body);
      sql = `INSERT INTO records FROM INFILE '${folder}.rows' FORMAT RowBinary`;
    } else {
      sql = body.toString();
    }
    response.end((await session.queryAsync(sql, { format: "TabSeparated" })).bytes());
  } catch (error) {
    response.writeHead(500).end(String(error));
  } finally {
    idle.push(session);
  }
}).listen(Number(port), "127.0.0.1");
