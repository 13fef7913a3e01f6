#pragma once

#include <map>

#include "net/transport.h"
#include "protocol/control.pb.h"
#include "runtime/runtime.h"

namespace ferry {

// For a call that has no reason for a timeout of its own. A dead peer's calls fail sooner, as soon
// as it is known to be dead. The longer is for calls that may queue behind a busy worker's disk or
// rays.
inline constexpr Duration kCallTimeout = 5s;
inline constexpr Duration kSlowCallTimeout = 10s;

// A node's end of the wire: notices, calls with replies, and batches of rays. Every message carries
// a checksum, because TCP's is too weak for a frame's traffic; what fails it, or cannot be parsed,
// is dropped like any lost message. A node may address itself.
class Endpoint {
 public:
  using Respond = std::function<void(pb::Response)>;
  // A call that timed out or whose connection broke gets a Response with an error, like any other.
  using Reply = std::function<void(pb::Response)>;

  struct Handlers {
    std::function<void(pb::Request, Respond)> on_request;
    std::function<void(const pb::Envelope&)> on_notice;
    std::function<void(ByteView)> on_batch;
    std::function<void(const Address&)> on_broken;
    // Takes a letter, which is an envelope that is to travel in a batch, unless it cannot.
    std::function<bool(const Address&, ByteView)> carry;
    std::function<void()> on_damaged;  // A message has failed its checksum.
  };

  Endpoint(Runtime& runtime, Transport& transport, Handlers handlers);

  Runtime& runtime() const { return runtime_; }
  Transport& transport() const { return transport_; }

  void notify(const Address& to, pb::Envelope notice);
  // `reply` is called exactly once, and never from inside this.
  void call(const Address& to, pb::Request request, Duration timeout, Reply reply);
  // The same between workers, for many small calls: it and its reply wait to travel in batches.
  void call_in_batch(const Address& to, pb::Request request, Duration timeout, Reply reply);
  void send_batch(const Address& to, Bytes batch);
  void open_letter(ByteView letter);
  // For a node that is given up for lost: fails the calls to it, and drops what waits to go. Calls
  // in batches fail too, since it may have been their relay.
  void hang_up(const Address& to);
  // Fails those of the calls now in batches that are not answered within `patience`.
  void doubt_calls_in_batches(Duration patience);

 private:
  enum class Kind : uint8_t { kEnvelope, kBatch };
  struct Call {
    Address to;
    Reply reply;
    bool in_batch = false;
  };

  void start(Call call, pb::Request request, Duration timeout);
  void send(const Address& to, Kind kind, Bytes payload);
  void receive(ByteView message);
  void dispatch(pb::Envelope envelope);
  void finish(uint64_t call, pb::Response response);
  void fail_calls(const std::function<bool(const Call&)>& is_hit, const char* why,
                  Duration delay = {});

  Runtime& runtime_;
  Transport& transport_;
  Handlers handlers_;
  uint64_t next_call_;  // From a random start, so that a reply to a former life matches nothing.
  std::map<uint64_t, Call> calls_;
};

pb::Response error_response(const std::string& error);
inline pb::Response response_of(Result<pb::Response> result) {
  return result.value ? std::move(*result.value) : error_response(result.error);
}

}  // namespace ferry
