#pragma once

#include <span>
#include <string>
#include <string_view>

#include "protocol/api.pb.h"

// How the requests and responses of api.proto travel over HTTP. The server and the client both go
// by one table of routes, so they cannot disagree. docs/api.md describes the result.
namespace ferry {

enum class Encoding { kJson, kProtobuf };

inline constexpr const char* kProtobufMediaType = "application/x-protobuf";
inline const char* media_type(Encoding encoding) {
  return encoding == Encoding::kJson ? "application/json" : kProtobufMediaType;
}

// Who may use a route, on a farm that has tokens. An operator may use all.
enum class Access {
  kOperator,
  kOwnJob,        // The artist of the request's `job`.
  kOwnSceneName,  // An artist, whose own name is put before the request's `name`.
  kArtist,
  kAnyToken,
};

enum class ServedBy {
  kLeader,
  kGateway,  // Bulk data, which any coordinator carries.
};

struct Route {
  std::string_view method;
  // Each {field} in the path is a field of the request. Other fields go in the query or the body.
  std::string_view path;
  pb::ApiRequest::RequestCase request;
  // The field of ApiResponse that is the whole body of a success, or zero to send all of it.
  int answer_field;
  size_t max_body_bytes;
  Access access = Access::kOperator;
  ServedBy served_by = ServedBy::kLeader;
};

struct HttpRequest {
  std::string method;
  std::string target;  // The path and query, percent-encoded.
  std::string body;
};

inline constexpr int kHttpOk = 200;

struct HttpResponse {
  int status = 0;
  std::string body;
};

std::span<const Route> all_routes();
// Returns null if no route matches.
const Route* find_route(std::string_view method, std::string_view target);
const Route& route_of(const pb::ApiRequest& request);
bool is_for_a_gateway(const pb::ApiRequest& request);

// The client's half, which uses protobuf. A response that does not parse did not come from a
// coordinator, and so decodes as UNAVAILABLE.
HttpRequest encode_request(const pb::ApiRequest& request);
pb::ApiResponse decode_response(const Route& route, const HttpResponse& response);

// The server's half. Decoding throws BadInput.
pb::ApiRequest decode_request(const Route& route, const HttpRequest& request, Encoding encoding);
HttpResponse encode_response(const Route& route, const pb::ApiResponse& response,
                             Encoding encoding);
HttpResponse encode_refusal(const pb::ApiResponse& refusal, Encoding encoding);

// Protobuf's own mapping, with the field names of the schema.
std::string to_json(const google::protobuf::Message& message, bool with_defaults);

pb::ApiResponse api_refusal(pb::ApiResponse::Status status, std::string_view message);

}  // namespace ferry
