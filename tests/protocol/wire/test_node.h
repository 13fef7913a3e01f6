#pragma once

#include "net/tcp_transport.h"
#include "protocol/wire/endpoint.h"

namespace ferry::testing {

// An Endpoint on loopback, which keeps what it is told, and serves calls as its test sees fit.
struct TestNode {
  explicit TestNode(AsioRuntime& runtime)
      : transport(runtime, {"127.0.0.1", 0}, "127.0.0.1"),
        endpoint(runtime, transport,
                 {[this](const pb::Request& request, const Endpoint::Respond& respond) {
                    serve(request, respond);
                  },
                  [this](const pb::Envelope& notice) { notices.push_back(notice); },
                  [this](ByteView batch) { batches.emplace_back(batch.begin(), batch.end()); },
                  {},
                  {},
                  [this] { ++damaged; }}) {}

  const Address& address() const { return transport.address(); }

  std::function<void(const pb::Request&, const Endpoint::Respond&)> serve;
  std::vector<pb::Envelope> notices;
  std::vector<Bytes> batches;
  int damaged = 0;
  TcpTransport transport;
  Endpoint endpoint;
};

inline pb::Response data_response(ByteView data) {
  pb::Response response;
  response.set_data(data.data(), data.size());
  return response;
}

}  // namespace ferry::testing
