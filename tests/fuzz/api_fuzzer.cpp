// HTTP requests, put to a leader that holds a scene, has a finished job and a running one, and has
// a worker that denoises. With an even number of requests it has a store. Each line of an input is
// a method, a target and a body, which is JSON if it starts with a brace and else protobuf.

#include <fmt/format.h>

#include <sstream>

#include "fuzz/fuzzer.h"
#include "fuzz/small_farm.h"
#include "fuzz/tampering.h"
#include "protocol/api/http_api.h"
#include "simulator/remote_bake.h"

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

// A farm draws its jobs' numbers, so in an input 1 and 2 stand for those that it has,
// and 3 for the last sequence.
void name_jobs(pb::ApiRequest& request, std::array<uint32_t, 3> jobs) {
  const auto real = [&](uint32_t job) { return job - 1 < jobs.size() ? jobs[job - 1] : job; };
  auto& call = *pb::ApiRequest::GetReflection()->MutableMessage(
      &request, pb::ApiRequest::descriptor()->FindFieldByNumber(request.request_case()));
  const auto& access = *call.GetReflection();
  for (const char* name : {"job", "jobs", "supersedes", "refines"}) {
    const auto* field = call.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr || field->cpp_type() != google::protobuf::FieldDescriptor::CPPTYPE_UINT32)
      continue;
    if (field->is_repeated()) {
      for (int i = 0; i < access.FieldSize(call, field); ++i)
        access.SetRepeatedUInt32(&call, field, i, real(access.GetRepeatedUInt32(call, field, i)));
    } else if (access.HasField(call, field)) {
      access.SetUInt32(&call, field, real(access.GetUInt32(call, field)));
    }
  }
}

pb::ApiRequest tiny_job(const std::string& key) {
  pb::ApiRequest request = SmallFarm::submit_request(sound_specimen());
  request.mutable_submit()->set_request_key(key);
  request.mutable_submit()->clear_images();
  request.mutable_submit()->set_shot(
      R"({"resolution": [33, 1], "spp": 1, "aovs": ["albedo", "normal"]})");
  return request;
}

void attempt(ByteView input) {
  std::vector<pb::ApiRequest> requests;
  for (const std::string& line : lines_of(input)) {
    if (const std::optional<pb::ApiRequest> request = decode(line)) requests.push_back(*request);
  }
  if (requests.empty()) return;
  SmallFarm farm({}, requests.size() % 2 == 0);
  farm.push(sound_specimen());
  farm.add_a_denoiser();
  const uint32_t finished = farm.ask(tiny_job("first")).job().job();
  FERRY_ASSERT(farm.await_end(finished, 10min).job().state() == pb::JobInfo::DONE);
  const pb::ApiResponse running = farm.submit(sound_specimen());
  FERRY_ASSERT(running.has_job());
  uint32_t sequence = 3;
  for (pb::ApiRequest& request : requests) {
    name_jobs(request, {finished, running.job().job(), sequence});
    const pb::ApiResponse answer = farm.ask(request);
    if (answer.job().has_sequence()) sequence = answer.job().job();
    FERRY_ASSERT(!answer.message().starts_with(kInternalError));
    encode_response(route_of(request), answer, Encoding::kJson);
    if (answer.status() == pb::ApiResponse::UNAVAILABLE) farm.pass(500ms);
  }
  farm.pass(500ms);
}

// Those of one task, for the last worker.
std::string bake_requests() {
  simulator::Timeline timeline(1, false);
  const std::span task = std::span(simulator::toy_source().tasks).first(1);
  simulator::RemoteBake bake(timeline.timing_stream("bake"), task);
  pb::ApiResponse answer;
  answer.add_bakers()->set_worker(3);
  std::string lines;
  for (size_t i = 0; i < task[0].chunks.size() + 2; ++i, bake.hear(answer))
    lines += encode(bake.next_request()) + "\n";
  return lines;
}

std::string sequence_requests() {
  pb::ApiRequest request = tiny_job("sequence");
  pb::SequenceOrder& order = *request.mutable_submit()->mutable_sequence();
  order.set_frames("-1-3x2");
  order.set_write("a/b.##.exr");
  order.add_shots(request.submit().shot());
  const std::string first = encode(request);
  order.set_first(1);
  order.clear_shots();
  return first + "\n" + encode(request) + R"(
POST /v1/jobs/2/cancel
POST /v1/jobs/3 {"priority": 1, "paused": false}
GET /v1/jobs/3/watch?etag=1
GET /v1/jobs/3/pixels?tiles=0
GET /v1/farm
POST /v1/jobs {"request_key": "more", "refines": 3, "samples": 2}
POST /v1/jobs/3/cancel)";
}

std::vector<Bytes> seeds() {
  return {
      copy_of(
          encode(SmallFarm::upload_request(Bytes(9, 'x'))) + "\n" +
          encode(SmallFarm::push_request(sound_specimen())) + "\n" + encode(tiny_job("another")) +
          "\nGET /v1/farm\nGET /v1/scenes/specim%65n\nGET /v1/jobs/1\n"
          "GET /v1/jobs/1/tiles?tiles=0,1\nGET /v1/jobs/1/explanation\n"
          "GET /v1/jobs/1/proofs?tiles=0&layer=beauty&step=2\nGET /v1/jobs/1/bands/0\n"
          "GET /v1/jobs/1/pixels?tiles=0,1\nGET /v1/jobs/1/watch?etag=1\n"
          "GET /v1/scenes/specimen/regions\nGET /v1/leader\n"
          R"(POST /v1/jobs/1/denoise {"worker": "worker3", "block": {"side": 1, "denoising": {}}})"
          "\nGET /v1/jobs/2/pixels?tiles=0,1\nPOST /v1/jobs/2/cancel\n"
          R"(POST /v1/bakes {"bake": "1", "geometry_bytes": "1", "new_bytes": "1"})"),
      copy_of(R"(POST /v1/backups/monday {"action": "MAKE", "without_pause": true}
POST /v1/jobs/2 {"priority": 1}
POST /v1/backups/monday {"action": "MAKE"}
GET /v1/backups
POST /v1/workers/worker0 {"action": "DRAIN"}
POST /v1/jobs/2/cancel
POST /v1/scenes/)" +
              sound_specimen().index.hex() + R"(/remove {"jobs": [1, 2]}
POST /v1/farm/tidy {}
POST /v1/backups/monday {"action": "RESTORE"}
POST /v1/backups/monday {"action": "REMOVE"})"),
      copy_of(bake_requests()), copy_of(sequence_requests())};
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
