#include "protocol/endpoint.h"

#include "base/activity.h"
#include "base/hash.h"
#include "store/byte_stream.h"

namespace ferry {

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
                      fail_calls(to, "cannot be reached");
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
  send(to, Kind::kEnvelope, std::move(payload));
}

void Endpoint::call(const Address& to, pb::Request request, Duration timeout, Reply reply) {
  const uint64_t call = next_call_++;
  calls_[call] = {to, std::move(reply)};
  pb::Envelope envelope;
  envelope.set_call(call);
  *envelope.mutable_request() = std::move(request);
  notify(to, std::move(envelope));
  runtime_.after(timeout, [this, call] {
    if (calls_.contains(call))
      finish(call, error_response(calls_[call].to + " did not answer in time"));
  });
}

void Endpoint::send_rays(const Address& to, Bytes batch) {
  const Doing doing(Activity::kNetwork);
  send(to, Kind::kRays, std::move(batch));
}

void Endpoint::hang_up(const Address& to) {
  transport_.disconnect(to);
  fail_calls(to, "is down");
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
    return;
  }
  const ByteView payload = body.first(body.size() - 1);
  if (static_cast<Kind>(body.back()) == Kind::kRays) {
    if (handlers_.on_rays) handlers_.on_rays(payload);
  } else if (pb::Envelope envelope;
             envelope.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    dispatch(std::move(envelope));
  }
}

void Endpoint::dispatch(pb::Envelope envelope) {
  if (envelope.has_response()) {
    finish(envelope.call(), std::move(*envelope.mutable_response()));
    return;
  }
  const Respond respond = [this, to = envelope.from(),
                           call = envelope.call()](pb::Response response) {
    pb::Envelope answer;
    answer.set_call(call);
    *answer.mutable_response() = std::move(response);
    notify(to, std::move(answer));
  };
  const bool is_request = envelope.has_request();
  try {
    if (is_request) {
      handlers_.on_request(std::move(*envelope.mutable_request()), respond);
    } else {
      handlers_.on_notice(envelope);
    }
  } catch (const Error& error) {
    runtime_.warn("a message from {} makes no sense: {}", envelope.from(), error.what());
    if (is_request) respond(error_response(error.what()));
  }
}

void Endpoint::finish(uint64_t call, pb::Response response) {
  if (auto entry = calls_.extract(call)) entry.mapped().reply(std::move(response));
}

void Endpoint::fail_calls(const Address& to, const char* why) {
  for (const auto& [number, call] : calls_) {
    if (call.to != to) continue;
    runtime_.after({}, [this, failed = number, error = to + " " + why] {
      finish(failed, error_response(error));
    });
  }
}

}  // namespace ferry
