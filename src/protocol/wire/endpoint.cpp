#include "protocol/wire/endpoint.h"

#include "base/hash.h"
#include "base/system/activity.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kPieceBytes = Transport::kMaxMessageBytes / 2;
constexpr uint64_t kMostPiecedBytes = kGigabyte;
constexpr Duration kTimeForAllPieces = 5min;
constexpr int kMostTimeoutsInABackoff = 8;

struct PieceHeader {
  uint64_t number;  // Drawn at random for each envelope.
  uint64_t offset;
  uint64_t total;
};

bool passes_checksum(ByteView message) {
  if (message.size() <= sizeof(uint64_t)) return false;
  return ByteReader(message.last(sizeof(uint64_t))).get<uint64_t>() ==
         hash_bytes(message.first(message.size() - sizeof(uint64_t)));
}

}  // namespace

pb::Response error_response(const std::string& error) {
  pb::Response response;
  response.set_error(error);
  return response;
}

Endpoint::Endpoint(Runtime& runtime, Transport& transport, Handlers handlers)
    : runtime_(runtime),
      transport_(transport),
      handlers_(std::move(handlers)),
      next_call_(runtime.random()) {
  transport.listen({[this](ByteView message) { receive(message); },
                    [this](const Address& to) {
                      fail_calls(
                          [&](const Call& call) { return call.to == to && !call.repetition; },
                          "cannot be reached");
                      if (handlers_.on_broken) handlers_.on_broken(to);
                    },
                    passes_checksum});
}

void Endpoint::notify(const Address& to, pb::Envelope notice) {
  notice.set_from(transport_.address());
  if (to == transport_.address()) {
    runtime_.after({},
                   [this, notice = std::move(notice)]() mutable { dispatch(std::move(notice)); });
    return;
  }
  Bytes payload;
  payload.reserve(notice.ByteSizeLong() + 16);
  payload.resize(notice.GetCachedSize());
  notice.SerializeWithCachedSizesToArray(payload.data());
  if (notice.in_batch() && handlers_.carry && handlers_.carry(to, payload, notice.is_urgent()))
    return;
  if (notice.has_plan() && payload.size() > kPieceBytes) return send_in_pieces(to, payload);
  send(to, Kind::kEnvelope, std::move(payload));
}

void Endpoint::send_in_pieces(const Address& to, ByteView envelope) {
  const uint64_t number = runtime_.random();
  for (size_t offset = 0; offset < envelope.size(); offset += kPieceBytes) {
    Bytes piece;
    put(piece, PieceHeader{number, offset, envelope.size()});
    append(piece, envelope.subspan(offset, std::min(kPieceBytes, envelope.size() - offset)));
    send(to, Kind::kPiece, std::move(piece));
  }
}

void Endpoint::call(const Address& to, pb::Request request, Duration timeout, Reply reply) {
  pb::Envelope envelope = enclose(std::move(request));
  const uint64_t number = envelope.call();
  const Address& callee = (calls_[number] = {to, std::move(reply)}).to;
  if (is_in_the_store(callee) && handlers_.call_store) {
    timeout = std::max(timeout, kSlowCallTimeout);  // It is the last resort.
    handlers_.call_store(callee, std::move(*envelope.mutable_request()),
                         std::bind_front(&Endpoint::finish, this, number));
  } else {
    notify(callee, std::move(envelope));
  }
  watch(number, timeout, timeout);
}

void Endpoint::watch(uint64_t call, Duration timeout, Duration wait) {
  runtime_.after(wait, [this, call, timeout] {
    const auto found = calls_.find(call);
    if (found == calls_.end()) return;
    const Duration left = store_answered_at_ + timeout - runtime_.now();
    if (is_in_the_store(found->second.to) && left >= 1ms) return watch(call, timeout, left);
    time_out(call);
  });
}

void Endpoint::call_in_batch(const Address& to, pb::Request request, Duration timeout,
                             std::function<bool()> is_still_wanted, Reply reply, bool is_urgent) {
  pb::Envelope envelope = enclose(std::move(request));
  envelope.set_in_batch(true);
  envelope.set_is_urgent(is_urgent);
  Call& call = calls_[envelope.call()];
  call = {to, std::move(reply),
          Repetition{std::move(envelope), timeout, std::move(is_still_wanted), runtime_.now()}};
  transmit(call);
}

pb::Envelope Endpoint::enclose(pb::Request request) {
  pb::Envelope envelope;
  envelope.set_call(next_call_++);
  *envelope.mutable_request() = std::move(request);
  return envelope;
}

void Endpoint::transmit(Call& call) {
  Repetition& repetition = *call.repetition;
  repetition.last_sent = runtime_.now();
  repetition.due = Instant::max();
  repeat_by(repetition, repetition.last_sent + std::max(repetition.timeout, backoff(repetition)));
  notify(call.to, repetition.envelope);
}

// A copy is given as long as the call has already waited, and twice the usual time for an answer.
// So an overloaded farm, which reports losses all the time, is not sent the more calls for that.
Duration Endpoint::backoff(const Repetition& repetition) const {
  return std::min(std::max(repetition.last_sent - repetition.first_sent, 2 * usual_answer_time_),
                  kMostTimeoutsInABackoff * repetition.timeout);
}

void Endpoint::repeat_by(Repetition& repetition, Instant time) {
  if (time >= repetition.due) return;
  repetition.due = time;
  runtime_.after(time - runtime_.now(), [this, time, number = repetition.envelope.call()] {
    const auto call = calls_.find(number);
    if (call == calls_.end() || call->second.repetition->due != time) return;
    if (!call->second.repetition->is_still_wanted()) return time_out(number);
    transmit(call->second);
  });
}

void Endpoint::time_out(uint64_t call) {
  if (const auto found = calls_.find(call); found != calls_.end())
    finish(call,
           error_response((is_in_the_store(found->second.to) ? "the store" : found->second.to) +
                          " did not answer in time"));
}

void Endpoint::send_batch(const Address& to, Bytes batch) {
  const ScopedActivity doing(Activity::kNetwork);
  send(to, Kind::kBatch, std::move(batch));
}

void Endpoint::hang_up(const Address& to) {
  transport_.disconnect(to);
  fail_calls([&](const Call& call) { return call.to == to; }, "is down");
  doubt_calls_in_batches({});
}

void Endpoint::doubt_calls_in_batches(Duration patience) {
  for (auto& [number, call] : calls_) {
    if (!call.repetition) continue;
    Repetition& repetition = *call.repetition;
    repeat_by(repetition,
              std::max(runtime_.now() + patience, repetition.last_sent + backoff(repetition)));
  }
}

void Endpoint::renew_calls_in_batches() {
  for (auto& [number, call] : calls_) {
    if (!call.repetition) continue;
    call.repetition->first_sent = runtime_.now();
    repeat_by(*call.repetition, runtime_.now());
  }
}

void Endpoint::send(const Address& to, Kind kind, Bytes payload) {
  put(payload, kind);
  put(payload, hash_bytes(payload));
  if (payload.size() > Transport::kMaxMessageBytes) {
    runtime_.warn("a message of {} to {} is too big to send", format_size(payload.size()), to);
    return;
  }
  transport_.send(to, std::move(payload));
}

void Endpoint::receive(ByteView message) {
  if (!passes_checksum(message)) {
    runtime_.warn("dropped a message that fails its checksum");
    if (handlers_.on_damaged) handlers_.on_damaged();
    return;
  }
  const ByteView body = message.first(message.size() - sizeof(uint64_t));
  const ByteView payload = body.first(body.size() - 1);
  if (static_cast<Kind>(body.back()) == Kind::kEnvelope) return open_letter(payload);
  if (static_cast<Kind>(body.back()) == Kind::kPiece) return receive_piece(payload);
  if (handlers_.on_batch) handlers_.on_batch(payload);
}

void Endpoint::receive_piece(ByteView piece) {
  if (piece.size() < sizeof(PieceHeader)) return;
  ByteReader reader(piece);
  const auto header = reader.get<PieceHeader>();
  if (header.offset == 0) {
    pieced_number_ = header.number;
    pieced_ = Bytes();
    runtime_.after(kTimeForAllPieces, [this, number = header.number] {
      if (pieced_number_ == number) pieced_ = Bytes();
    });
  }
  if (header.number != pieced_number_ || header.offset != pieced_.size() ||
      header.total > kMostPiecedBytes)
    return;
  append(pieced_, reader.rest());
  if (pieced_.size() >= header.total) open_letter(std::exchange(pieced_, {}));
}

void Endpoint::open_letter(ByteView letter) {
  if (pb::Envelope envelope;
      envelope.ParseFromArray(letter.data(), static_cast<int>(letter.size())))
    dispatch(std::move(envelope));
}

Endpoint::Respond Endpoint::responder_to(const pb::Envelope& request) {
  return [this, to = request.from(), call = request.call(), in_batch = request.in_batch(),
          is_urgent = request.is_urgent()](pb::Response response) {
    pb::Envelope answer;
    answer.set_call(call);
    answer.set_in_batch(in_batch);
    answer.set_is_urgent(is_urgent);
    *answer.mutable_response() = std::move(response);
    notify(to, std::move(answer));
  };
}

void Endpoint::dispatch(pb::Envelope envelope) {
  const bool is_request = envelope.has_request();
  try {
    if (envelope.has_response()) {
      finish(envelope.call(), std::move(*envelope.mutable_response()));
    } else if (is_request) {
      if (handlers_.on_call) handlers_.on_call(envelope.from(), envelope.call());
      handlers_.on_request(std::move(*envelope.mutable_request()), responder_to(envelope));
    } else {
      handlers_.on_notice(envelope);
    }
  } catch (const std::exception& caught) {
    const std::string why = explain_caught(caught);
    runtime_.warn("a message from {} makes no sense: {}", LogField("peer", envelope.from()), why);
    if (is_request) responder_to(envelope)(error_response(why));
  }
}

void Endpoint::finish(uint64_t call, pb::Response response) {
  auto entry = calls_.extract(call);
  if (!entry) return;
  if (const auto& repetition = entry.mapped().repetition; repetition && response.error().empty())
    usual_answer_time_ += (runtime_.now() - repetition->first_sent - usual_answer_time_) / 8;
  if (is_in_the_store(entry.mapped().to) && response.error().empty())
    store_answered_at_ = runtime_.now();
  entry.mapped().reply(std::move(response));
}

void Endpoint::fail_calls(const std::function<bool(const Call&)>& is_hit, const char* why) {
  for (const auto& [number, call] : calls_) {
    if (!is_hit(call)) continue;
    runtime_.after({}, [this, failed = number, error = call.to + " " + why] {
      finish(failed, error_response(error));
    });
  }
}

}  // namespace ferry
