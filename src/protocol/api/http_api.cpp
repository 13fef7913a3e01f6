#include "protocol/api/http_api.h"

#include <fmt/format.h>
#include <google/protobuf/reflection.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/utf8.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Request = pb::ApiRequest;
using Response = pb::ApiResponse;
using enum Access;
using enum ServedBy;

constexpr size_t kSmallBody = 64 * kKilobyte;

// The big bodies have room for JSON's base 64 and escapes.
constexpr Route kRoutes[] = {
    {"GET", "/v1/farm", Request::kFarm, Response::kFarmFieldNumber, 0, kAnyToken},
    {"GET", "/v1/coordinator", Request::kCoordinator, Response::kCoordinatorFieldNumber, 0,
     kAnyToken},
    {"GET", "/v1/leader", Request::kLeader, 0, 0, kAnyToken},
    {"POST", "/v1/blobs", Request::kUpload, 0, 2 * kBlobChunkBytes, kArtist, kGateway},
    {"POST", "/v1/blobs/download", Request::kDownload, 0, kSmallBody, kArtist, kGateway},
    {"POST", "/v1/scenes", Request::kPush, 0, kSmallBody, kOwnSceneName},
    {"POST", "/v1/bakes", Request::kFindBaked, 0, kSmallBody, kArtist},
    {"POST", "/v1/bakes/work", Request::kBake, 0, 2 * kBlobChunkBytes, kArtist, kGateway},
    {"GET", "/v1/scenes/{scene}", Request::kScene, Response::kSceneFieldNumber, 0, kAnyToken},
    {"GET", "/v1/scenes/{scene}/regions", Request::kRegions, Response::kAtlasFieldNumber, 0,
     kAnyToken},
    {"POST", "/v1/scenes/{scene}/remove", Request::kRemove, 0, kSmallBody, kOwnSceneName},
    {"POST", "/v1/farm/tidy", Request::kTidy, Response::kFarmFieldNumber, kSmallBody, kOperator},
    {"GET", "/v1/backups", Request::kBackups, 0, 0, kAnyToken},
    {"POST", "/v1/backups/{backup}", Request::kChangeBackup, 0, kSmallBody, kOperator},
    {"POST", "/v1/jobs", Request::kSubmit, 0, 2 * kMaxSubmittedShotBytes, kArtist},
    {"GET", "/v1/jobs/{job}", Request::kJob, Response::kJobFieldNumber, 0, kAnyToken},
    {"GET", "/v1/jobs/{job}/watch", Request::kWatch, Response::kJobFieldNumber, 0, kAnyToken},
    {"POST", "/v1/jobs/{job}", Request::kChange, Response::kJobFieldNumber, kSmallBody, kOwnJob},
    {"POST", "/v1/workers/{worker}", Request::kChangeWorker, 0, kSmallBody, kOperator},
    {"POST", "/v1/jobs/{job}/cancel", Request::kCancel, Response::kJobFieldNumber, kSmallBody,
     kOwnJob},
    {"GET", "/v1/jobs/{job}/tiles", Request::kTiles, 0, 0, kAnyToken, kGateway},
    {"GET", "/v1/jobs/{job}/pixels", Request::kPixels, 0, 0, kAnyToken, kGateway},
    {"POST", "/v1/jobs/{job}/denoise", Request::kDenoise, 0, kSmallBody, kArtist, kGateway},
    {"GET", "/v1/jobs/{job}/proofs", Request::kProofs, 0, 0, kAnyToken, kGateway},
    {"GET", "/v1/jobs/{job}/bands/{band}", Request::kBand, 0, 0, kAnyToken, kGateway},
    {"GET", "/v1/jobs/{job}/explanation", Request::kExplain, 0, 0, kAnyToken},
};

int http_status(Response::Status status) {
  switch (status) {
    case Response::OK: return kHttpOk;
    case Response::BAD_INPUT: return 400;
    case Response::UNAUTHENTICATED: return 401;
    case Response::FORBIDDEN: return 403;
    case Response::NOT_FOUND: return 404;
    case Response::CONFLICT: return 409;
    case Response::REFUSED_FOR_NOW: return 429;
    case Response::UNAVAILABLE: return 503;
    default: return 500;
  }
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (size_t start = 0; start < text.size();) {
    const size_t end = std::min(text.find(separator, start), text.size());
    if (end > start) pieces.push_back(text.substr(start, end - start));
    start = end + 1;
  }
  return pieces;
}

std::pair<std::string_view, std::string_view> cut(std::string_view text, char separator) {
  const size_t place = text.find(separator);
  if (place == std::string_view::npos) return {text, {}};
  return {text.substr(0, place), text.substr(place + 1)};
}

template <typename Number>
Number parse_number(std::string_view text, int base) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw BadInput("the address has something else where a number belongs");
  }
  return number;
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text) {
    encoded += std::isalnum(letter) ? std::string(1, letter) : fmt::format("%{:02X}", letter);
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); i += text[i] == '%' ? 3 : 1) {
    decoded += text[i] == '%' ? parse_number<uint8_t>(text.substr(i + 1, 2), 16) : text[i];
  }
  return decoded;
}

// Returns an empty name unless the segment is a {field}.
std::string_view field_named_by(std::string_view segment) {
  return segment.starts_with('{') ? segment.substr(1, segment.size() - 2) : std::string_view();
}

// A field in a URL is a string, a number, or numbers separated by commas.
std::string field_text(const Message& message, const FieldDescriptor* field) {
  const auto& fields = *message.GetReflection();
  if (field->is_repeated()) {
    const auto numbers = fields.GetRepeatedFieldRef<uint32_t>(message, field);
    return fmt::format("{}", fmt::join(std::vector(numbers.begin(), numbers.end()), ","));
  }
  return field->type() == FieldDescriptor::TYPE_STRING
             ? percent_encode(fields.GetString(message, field))
             : std::to_string(fields.GetUInt32(message, field));
}

void set_field(Message& message, std::string_view name, std::string_view encoded) {
  const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(std::string(name));
  if (field == nullptr) throw BadInput("the query has a parameter that this route does not take");
  const auto& fields = *message.GetReflection();
  const std::string text = percent_decode(encoded);
  if (field->is_repeated()) {
    for (const std::string_view number : split(text, ',')) {
      fields.AddUInt32(&message, field, parse_number<uint32_t>(number, 10));
    }
  } else if (field->type() == FieldDescriptor::TYPE_STRING) {
    fields.SetString(&message, field, text);
  } else {
    fields.SetUInt32(&message, field, parse_number<uint32_t>(text, 10));
  }
}

// Field number zero stands for the whole message.
const Message& part(const Message& whole, int field) {
  if (field == 0) return whole;
  return whole.GetReflection()->GetMessage(whole, whole.GetDescriptor()->FindFieldByNumber(field));
}

Message& mutable_part(Message& whole, int field) {
  if (field == 0) return whole;
  return *whole.GetReflection()->MutableMessage(&whole,
                                                whole.GetDescriptor()->FindFieldByNumber(field));
}

std::string encode_body(const Message& message, Encoding encoding, bool with_defaults) {
  if (encoding == Encoding::kProtobuf) return message.SerializeAsString();
  return to_json(message, with_defaults);
}

void decode_body(const std::string& body, Encoding encoding, Message& message) {
  if (encoding == Encoding::kProtobuf) {
    if (!message.ParseFromString(body))
      throw BadInput("the body is no {}, or has a name that is not UTF-8", message.GetTypeName());
  } else if (const auto status = google::protobuf::util::JsonStringToMessage(body, &message);
             !status.ok()) {
    throw BadInput("the body is no {}: {}", message.GetTypeName(), std::string(status.message()));
  }
}

}  // namespace

std::span<const Route> all_routes() { return kRoutes; }

const Route* find_route(std::string_view method, std::string_view target) {
  const std::vector<std::string_view> segments = split(cut(target, '?').first, '/');
  const auto fits = [](std::string_view pattern, std::string_view segment) {
    return pattern == segment || !field_named_by(pattern).empty();
  };
  for (const Route& route : kRoutes) {
    if (route.method == method && std::ranges::equal(split(route.path, '/'), segments, fits)) {
      return &route;
    }
  }
  return nullptr;
}

const Route& route_of(const Request& request) {
  const Route* route = std::ranges::find(kRoutes, request.request_case(), &Route::request);
  FERRY_ASSERT(route != std::end(kRoutes));
  return *route;
}

bool is_for_a_gateway(const Request& request) {
  return request.request_case() != Request::REQUEST_NOT_SET &&
         route_of(request).served_by == kGateway;
}

HttpRequest encode_request(const Request& request) {
  const Route& route = route_of(request);
  const Message& message = part(request, route.request);
  const auto& fields = *message.GetDescriptor();
  HttpRequest http{std::string(route.method)};
  for (const std::string_view segment : split(route.path, '/')) {
    const std::string name(field_named_by(segment));
    http.target += '/';
    http.target += name.empty() ? segment : field_text(message, fields.FindFieldByName(name));
  }
  if (route.method == "POST") {
    http.body = message.SerializeAsString();
    return http;
  }
  char separator = '?';
  for (int i = 0; i < fields.field_count(); ++i) {
    const std::string& name = fields.field(i)->name();
    if (route.path.find('{' + name + '}') != std::string_view::npos) continue;
    // A zero is left out, since it means the same as no value.
    if (!fields.field(i)->is_repeated() &&
        !message.GetReflection()->HasField(message, fields.field(i)))
      continue;
    http.target += std::exchange(separator, '&') + name + '=';
    http.target += field_text(message, fields.field(i));
  }
  return http;
}

Response decode_response(const Route& route, const HttpResponse& http) {
  Response response;
  const bool succeeded = http.status == kHttpOk;
  if (mutable_part(response, succeeded ? route.answer_field : 0).ParseFromString(http.body) &&
      http_status(response.status()) == http.status) {
    return response;
  }
  return api_refusal(Response::UNAVAILABLE,
                     fmt::format("the answer (HTTP {}) is not a coordinator's", http.status));
}

Request decode_request(const Route& route, const HttpRequest& http, Encoding encoding) {
  Request request;
  Message& message = mutable_part(request, route.request);
  if (!http.body.empty()) decode_body(http.body, encoding, message);

  const auto [path, query] = cut(http.target, '?');
  for (const std::string_view parameter : split(route.method == "GET" ? query : "", '&')) {
    const auto [name, text] = cut(parameter, '=');
    // A name in the path is only looked up, but a parameter may be passed on to a worker.
    if (const std::string plain = percent_decode(text); as_utf8(plain) != plain)
      throw BadInput("the query is not UTF-8");
    set_field(message, name, text);
  }
  const std::vector<std::string_view> patterns = split(route.path, '/');
  const std::vector<std::string_view> segments = split(path, '/');
  FERRY_ASSERT(segments.size() == patterns.size());
  for (size_t i = 0; i < patterns.size(); ++i) {
    const std::string_view name = field_named_by(patterns[i]);
    if (!name.empty()) set_field(message, name, segments[i]);
  }
  return request;
}

HttpResponse encode_response(const Route& route, const Response& response, Encoding encoding) {
  if (response.status() != Response::OK) return encode_refusal(response, encoding);
  return {kHttpOk, encode_body(part(response, route.answer_field), encoding, true)};
}

HttpResponse encode_refusal(const Response& refusal, Encoding encoding) {
  return {http_status(refusal.status()), encode_body(refusal, encoding, false)};
}

std::string to_json(const Message& message, bool with_defaults) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.always_print_primitive_fields = with_defaults;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  if (!status.ok()) throw Failure("cannot write the answer as JSON: {}", status.ToString());
  return json;
}

Response api_refusal(Response::Status status, std::string_view message) {
  Response refusal;
  refusal.set_status(status);
  refusal.set_message(as_utf8(message));
  return refusal;
}

}  // namespace ferry
