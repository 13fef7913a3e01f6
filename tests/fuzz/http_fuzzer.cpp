// What a stranger can send to a web server is refused, or is a request within the limits.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/web/request_parser.h"
#include "protocol/api/http_api.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

constexpr uint64_t kMostBodyBytes = 100;

void attempt(ByteView input) {
  ByteReader reader(input);
  const size_t piece_bytes = 1 + reader.get<uint8_t>();
  RequestParser parser;
  std::string unread;
  bool is_admitted = false;
  while (!reader.empty() && !parser.is_done()) {
    unread += text_of(reader.take(std::min(piece_bytes, reader.rest().size())));
    parser.feed(unread);
    if (!parser.has_head() || std::exchange(is_admitted, true)) continue;
    const RequestHead head = parser.head();
    if (const Route* route = find_route(head.method, head.target))
      decode_request(*route, {head.method, head.target}, Encoding::kJson);
    parser.allow_body(kMostBodyBytes);
    parser.feed(unread);
  }
  if (parser.is_done()) FERRY_ASSERT(parser.take_body().size() <= kMostBodyBytes);
}

std::vector<Bytes> seeds() {
  return {copy_of("\aGET /v1/jobs/1/tiles?tiles=0%2C1 HTTP/1.1\r\nAccept: a\r\nAccept: b\r\n\r\n"),
          copy_of("\aPOST /v1/jobs HTTP/1.0\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}"),
          copy_of("\aPOST /v1/blobs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                  "2;a=b\r\n{}\r\n0\r\nName: value\r\n\r\n")};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
