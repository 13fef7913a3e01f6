#pragma once

#include <map>
#include <optional>

#include "net/transport.h"
#include "protocol/control.pb.h"
#include "runtime/runtime.h"

namespace ferry {

// The default timeouts of calls. The longer is for calls that may queue behind a busy worker's disk
// or rays. Calls to a dead peer fail sooner, as soon as it is known to be dead.
inline constexpr Duration kCallTimeout = 5s;
inline constexpr Duration kSlowCallTimeout = 10s;

// What the farm's store has is read like what a worker has, at an address that ends with its key.
inline constexpr std::string_view kStoreScheme = "store/";
inline bool is_in_the_store(const Address& address) { return address.starts_with(kStoreScheme); }

// A node's RPC layer, over a Transport. It carries one-way notices, calls with replies, and batches
// of rays. Every message has a checksum, because TCP's is too weak for a frame's volume of traffic.
// A message that fails it, or cannot be parsed, is dropped as if lost. A node may address itself.
// A plan that is too large for one message goes in pieces, and is lost if any of them is.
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
    // Queues a letter, which is an envelope that travels in a batch. Returns false if it cannot.
    std::function<bool(const Address&, ByteView, bool is_urgent)> carry;
    std::function<void()> on_damaged;  // A peer's message has failed its checksum.
    std::function<void(const Address& from, uint64_t number)> on_call;  // Before `on_request`.
    // Answers this node's own calls to addresses in the store.
    std::function<void(const Address&, pb::Request, Respond)> call_store;
  };

  Endpoint(Runtime& runtime, Transport& transport, Handlers handlers);

  Runtime& runtime() const { return runtime_; }
  Transport& transport() const { return transport_; }

  void notify(const Address& to, pb::Envelope notice);
  // `reply` is called exactly once, asynchronously. A call to the store may wait behind this node's
  // others, so its time starts again whenever one of those succeeds.
  void call(const Address& to, pb::Request request, Duration timeout, Reply reply);
  // Like `call`, for many small calls between workers: the call and its reply travel in batches.
  // Silence does not fail it while `is_still_wanted`, since the peer may only be busy. It is sent
  // again after `timeout`, with exponential backoff, and a reply to any of its copies ends it.
  void call_in_batch(const Address& to, pb::Request request, Duration timeout,
                     std::function<bool()> is_still_wanted, Reply reply, bool is_urgent = false);
  void send_batch(const Address& to, Bytes batch);
  void open_letter(ByteView letter);
  // Gives a node up for lost: fails the calls to it, and drops what waits to be sent. The other
  // calls in batches are doubted, since it may have been their relay.
  void hang_up(const Address& to);
  // After a reported loss: repeats the calls now in batches unless they are answered within
  // `patience`, or within their backoff.
  void doubt_calls_in_batches(Duration patience);
  // After this node was cut off: repeats the calls in batches at once, as if they were new.
  void renew_calls_in_batches();

 private:
  enum class Kind : uint8_t { kEnvelope, kBatch, kPiece };
  struct Repetition {
    pb::Envelope envelope;
    Duration timeout{};
    std::function<bool()> is_still_wanted;
    Instant first_sent;
    Instant last_sent;
    Instant due;
  };
  struct Call {
    Address to;
    Reply reply;
    std::optional<Repetition> repetition;  // Only a call in a batch has one.
  };

  pb::Envelope enclose(pb::Request request);
  void transmit(Call& call);
  Duration backoff(const Repetition& repetition) const;
  void repeat_by(Repetition& repetition, Instant time);
  void watch(uint64_t call, Duration timeout, Duration wait);
  void time_out(uint64_t call);
  void send(const Address& to, Kind kind, Bytes payload);
  void send_in_pieces(const Address& to, ByteView envelope);
  void receive(ByteView message);
  void receive_piece(ByteView piece);
  Respond responder_to(const pb::Envelope& request);
  void dispatch(pb::Envelope envelope);
  void finish(uint64_t call, pb::Response response);
  void fail_calls(const std::function<bool(const Call&)>& is_hit, const char* why);

  Runtime& runtime_;
  Transport& transport_;
  Handlers handlers_;
  uint64_t next_call_;  // It starts at random, so that replies to an earlier process match nothing.
  std::map<uint64_t, Call> calls_;
  Duration usual_answer_time_{};  // A moving average, of calls in batches.
  uint64_t pieced_number_ = 0;    // Of the envelope whose first pieces are in `pieced_`.
  Bytes pieced_;
  Instant store_answered_at_;
};

pb::Response error_response(const std::string& error);
inline pb::Response response_of(Result<pb::Response> result) {
  return result.value ? std::move(*result.value) : error_response(result.error);
}

}  // namespace ferry
