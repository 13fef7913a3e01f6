// HTTP requests, put to a leader that holds a scene and has a job. Each line of an input is a
// method, a target and a body, which is JSON if it starts with a brace and else protobuf.

#include <fmt/format.h>

#include <sstream>

#include "fuzz/fuzzer.h"
#include "fuzz/small_farm.h"
#include "fuzz/tampering.h"
#include "protocol/api/http_api.h"

namespace ferry::fuzz {
namespace {

constexpr size_t kMostRequests = 24;

std::vector<std::string> lines_of(ByteView input) {
  std::vector<std::string> lines;
  std::istringstream text{std::string(text_of(input))};
  for (std::string line; lines.size() < kMostRequests && std::getline(text, line);)
    lines.push_back(line);
  return lines;
}

// Nothing for what the server would refuse by itself.
std::optional<pb::ApiRequest> decode(const std::string& line) {
  HttpRequest http;
  std::istringstream words(line);
  std::getline(words >> http.method >> http.target >> std::ws, http.body);
  const Route* route = find_route(http.method, http.target);
  if (route == nullptr || http.body.size() > route->max_body_bytes) return std::nullopt;
  try {
    return decode_request(*route, http,
                          http.body.starts_with('{') ? Encoding::kJson : Encoding::kProtobuf);
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

std::string encode(const pb::ApiRequest& request) {
  const HttpRequest http = encode_request(request);
  const auto* field = pb::ApiRequest::descriptor()->FindFieldByNumber(request.request_case());
  std::string json = to_json(pb::ApiRequest::GetReflection()->GetMessage(request, field), false);
  std::erase(json, '\n');
  return fmt::format("{} {} {}", http.method, http.target, http.method == "GET" ? "" : json);
}

void attempt(ByteView input) {
  std::vector<pb::ApiRequest> requests;
  for (const std::string& line : lines_of(input)) {
    if (const std::optional<pb::ApiRequest> request = decode(line)) requests.push_back(*request);
  }
  if (requests.empty()) return;
  SmallFarm farm;
  farm.push(sound_specimen());
  FERRY_ASSERT(farm.submit(sound_specimen()).has_job());
  for (const pb::ApiRequest& request : requests) {
    const pb::ApiResponse answer = farm.ask(request);
    FERRY_ASSERT(!answer.message().starts_with(kInternalError));
    encode_response(route_of(request), answer, Encoding::kJson);
  }
  farm.pass(500ms);
}

std::vector<Bytes> seeds() {
  pb::ApiRequest second_job = SmallFarm::submit_request(sound_specimen());
  second_job.mutable_submit()->set_request_key("another");
  second_job.mutable_submit()->set_shot(R"({"resolution": [2, 2], "spp": 1})");
  return {copy_of(encode(SmallFarm::upload_request(Bytes(9, 'x'))) + "\n" +
                  encode(SmallFarm::push_request(sound_specimen())) + "\n" + encode(second_job) +
                  "\nGET /v1/farm\nGET /v1/scenes/specim%65n\nGET /v1/jobs/1\n"
                  "GET /v1/jobs/1/tiles?tiles=0,1\nGET /v1/jobs/1/explanation\n"
                  "GET /v1/jobs/1/proofs?tiles=0&layer=beauty&step=2\nGET /v1/jobs/1/bands/0\n"
                  "GET /v1/jobs/1/pixels?tiles=0,1\nGET /v1/jobs/1/watch?etag=1\n"
                  "GET /v1/scenes/specimen/regions\nGET /v1/leader\n"
                  R"(POST /v1/jobs/1/denoise {"worker": "w", "block": {"side": 1}})"
                  "\nPOST /v1/jobs/1/cancel\n"
                  R"(POST /v1/bakes {"bake": "1", "geometry_bytes": "1", "new_bytes": "1"})")};
}

// Changes a field of one request, or adds one of any kind that the API has.
void mutate(Bytes& input, Random& random) {
  std::vector<std::string> lines = lines_of(input);
  if (lines.empty() || random.chance(0.3f)) return mutate_number(input, random);
  const auto line = lines.begin() + random.below(lines.size());
  pb::ApiRequest request = decode(*line).value_or(pb::ApiRequest());
  const bool adds = request.request_case() == 0 || random.chance(0.2f);
  if (adds) {
    const auto& kinds = *pb::ApiRequest::descriptor()->oneof_decl(0);
    pb::ApiRequest::GetReflection()->MutableMessage(
        &request, kinds.field(static_cast<int>(random.below(kinds.field_count()))));
  }
  Tampering::draw(random).apply_to(request);
  if (request.request_case() == 0 || !pb::ApiRequest().ParseFromString(request.SerializeAsString()))
    return;
  *(adds ? lines.emplace(line) : line) = encode(request);
  input = copy_of(fmt::format("{}", fmt::join(lines, "\n")));
}

}  // namespace

const Target kTarget{attempt, seeds, mutate};

}  // namespace ferry::fuzz
