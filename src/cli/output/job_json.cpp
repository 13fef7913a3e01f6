#include "cli/output/job_json.h"

#include "protocol/api/http_api.h"

namespace ferry {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using Json = nlohmann::ordered_json;

// Protobuf's JSON quotes 64-bit numbers, and writes enumerators in capitals. This undoes both.
void make_plain(Json& object, const Descriptor& type) {
  for (const auto& member : object.items()) {
    const FieldDescriptor& field = *type.FindFieldByName(member.key());
    const auto fix = [&](Json& value) {
      if (field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
        make_plain(value, *field.message_type());
      } else if (field.cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
        value = std::stoull(value.get<std::string>());
      } else if (field.enum_type() != nullptr && value.is_string()) {
        std::string name = value.get<std::string>();
        for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
        value = name;
      }
    };
    if (field.is_repeated()) {
      for (Json& value : member.value()) fix(value);
    } else {
      fix(member.value());
    }
  }
}

}  // namespace

Json plain_json(const google::protobuf::Message& message) {
  Json json = Json::parse(to_json(message, true));
  make_plain(json, *message.GetDescriptor());
  return json;
}

Json job_figures(const pb::JobInfo& job, double wall_seconds) {
  const auto since_submit = [&](double at) { return std::max(0.0, at - job.submitted_at()); };
  const pb::JobCounters& counters = job.counters();
  const double pictured_at =
      job.piloted_at() > 0 ? std::min(job.piloted_at(), job.previewed_at()) : job.previewed_at();
  Json figures = {{"first_picture_s", since_submit(pictured_at)},
                  {"first_preview_s", since_submit(job.previewed_at())},
                  {"nearly_done_s", since_submit(job.nearly_done_at())},
                  {"done_s", since_submit(job.ended_at())},
                  // With all that the client waited for besides, such as fetching the image.
                  {"last_5_percent_share", 1 - since_submit(job.nearly_done_at()) / wall_seconds},
                  {"cpu_s", static_cast<double>(counters.cpu_microseconds()) * 1e-6},
                  {"paths", job.paths() - job.inherited_paths()},
                  {"busiest_over_mean", job.busiest_over_mean()},
                  {"peak_worker_bytes", counters.peak_bytes()}};
  if (job.trained_at() > 0) figures["light_cache_s"] = since_submit(job.trained_at());
  figures.update(plain_json(counters));
  figures.erase("cpu_microseconds");
  figures.erase("peak_bytes");
  return figures;
}

}  // namespace ferry
