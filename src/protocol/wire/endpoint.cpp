#include "protocol/wire/endpoint.h"

#include "base/hash.h"
#include "base/system/activity.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kPieceBytes = Transport::kMaxMessageBytes / 2;
constexpr uint64_t kMostPiecedBytes = kGigabyte;
constexpr Duration kTimeForAllPieces = 5min;

struct PieceHeader {
  uint64_t number;  // Drawn at random for each envelope.
  uint64_t offset;
  uint64_t total;
};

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
                      fail_calls([&](const Call& call) { return call.to == to; },
                                 "cannot be reached");
                      if (handlers_.on_broken) handlers_.on_broken(to);
                    }});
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
  if (notice.in_batch() && handlers_.carry && handlers_.carry(to, payload)) return;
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
  start({to, std::move(reply)}, std::move(request), timeout);
}

void Endpoint::call_in_batch(const Address& to, pb::Request request, Duration timeout,
                             Reply reply) {
  start({to, std::move(reply), true}, std::move(request), timeout);
}

void Endpoint::start(Call call, pb::Request request, Duration timeout) {
  const uint64_t number = next_call_++;
  pb::Envelope envelope;
  envelope.set_call(number);
  envelope.set_in_batch(call.in_batch);
  *envelope.mutable_request() = std::move(request);
  notify((calls_[number] = std::move(call)).to, std::move(envelope));
  runtime_.after(timeout, [this, number] {
    if (calls_.contains(number))
      finish(number, error_response(calls_[number].to + " did not answer in time"));
  });
}

void Endpoint::send_batch(const Address& to, Bytes batch) {
  const ScopedActivity doing(Activity::kNetwork);
  send(to, Kind::kBatch, std::move(batch));
}

void Endpoint::hang_up(const Address& to) {
  transport_.disconnect(to);
  fail_calls([&](const Call& call) { return call.to == to; }, "is down");
  fail_calls([](const Call& call) { return call.in_batch; }, "may have lost its relay");
}

void Endpoint::doubt_calls_in_batches(Duration patience) {
  fail_calls([](const Call& call) { return call.in_batch; }, "may not have got a call", patience);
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
  if (message.size() <= sizeof(uint64_t)) return;
  const ByteView body = message.first(message.size() - sizeof(uint64_t));
  if (ByteReader(message.last(sizeof(uint64_t))).get<uint64_t>() != hash_bytes(body)) {
    runtime_.warn("dropped a message that fails its checksum");
    if (handlers_.on_damaged) handlers_.on_damaged();
    return;
  }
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

void Endpoint::dispatch(pb::Envelope envelope) {
  if (envelope.has_response()) {
    finish(envelope.call(), std::move(*envelope.mutable_response()));
    return;
  }
  const Respond respond = [this, to = envelope.from(), call = envelope.call(),
                           in_batch = envelope.in_batch()](pb::Response response) {
    pb::Envelope answer;
    answer.set_call(call);
    answer.set_in_batch(in_batch);
    *answer.mutable_response() = std::move(response);
    notify(to, std::move(answer));
  };
  const bool is_request = envelope.has_request();
  try {
    if (is_request) {
      if (handlers_.on_call) handlers_.on_call(envelope.from(), envelope.call());
      handlers_.on_request(std::move(*envelope.mutable_request()), respond);
    } else {
      handlers_.on_notice(envelope);
    }
  } catch (const Error& error) {
    runtime_.warn("a message from {} makes no sense: {}", LogField("peer", envelope.from()),
                  error.what());
    if (is_request) respond(error_response(error.what()));
  }
}

void Endpoint::finish(uint64_t call, pb::Response response) {
  if (auto entry = calls_.extract(call)) entry.mapped().reply(std::move(response));
}

void Endpoint::fail_calls(const std::function<bool(const Call&)>& is_hit, const char* why,
                          Duration delay) {
  for (const auto& [number, call] : calls_) {
    if (!is_hit(call)) continue;
    runtime_.after(delay, [this, failed = number, error = call.to + " " + why] {
      finish(failed, error_response(error));
    });
  }
}

}  // namespace ferry
