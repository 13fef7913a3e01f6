#include "store/objects/s3_files.h"

#include <algorithm>
#include <future>
#include <pugixml.hpp>
#include <sstream>

#include "base/error.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kBucketSilence{20};
constexpr uint64_t kStartOfAFile = 64 * kKilobyte;
constexpr const char* kLabelHeader = "x-amz-meta-ferry-hallmark";

constexpr long kHttpConflict = 409;
constexpr long kHttpPreconditionFailed = 412;
constexpr long kHttpNotImplemented = 501;

std::string text_in(const Bytes& xml, const char* root, const char* child) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  return document.child(root).child_value(child);
}

std::string list_of_parts(const std::vector<std::string>& tags) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("CompleteMultipartUpload");
  for (size_t i = 0; i < tags.size(); ++i) {
    pugi::xml_node part = root.append_child("Part");
    part.append_child("PartNumber").text().set(static_cast<unsigned>(i + 1));
    part.append_child("ETag").text().set(tags[i].c_str());
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return text.str();
}

}  // namespace

S3Files::Exchange S3Files::watch(const std::string& key,
                                 const std::function<Exchange(CallProgress&)>& call) const {
  CallProgress progress;
  auto coming = std::async(std::launch::async, call, std::ref(progress));
  for (uint64_t steps = 0; coming.wait_for(kBucketSilence) != std::future_status::ready;) {
    progress.is_abandoned = progress.is_abandoned || steps == progress.steps;
    steps = progress.steps;
  }
  try {
    return coming.get();
  } catch (const Error& error) {
    throw Failure("{}/{}: {}", location_, key, error.what());
  }
}

S3Files::Exchange S3Files::send(const std::string& key, const std::string& query,
                                s3::Request request) const {
  request.target = objects_->target_of(key) + query;
  return watch(key, [&](CallProgress& progress) { return objects_->exchange(request, progress); });
}

S3Files::Exchange S3Files::accepted(const std::string& key, Exchange exchange) const {
  if (!exchange.answer.ok()) throw Failure("{}/{}: {}", location_, key, exchange.answer.error);
  return exchange;
}

// The tag, the label and the first bytes come in one answer, so they are all of one object.
std::optional<S3Files::Found> S3Files::find(const std::string& key) const {
  const auto list = [&](CallProgress& progress) {
    return Exchange{objects_->list(key, "", progress)};
  };
  const std::vector<ObjectStore::Entry> entries = accepted(key, watch(key, list)).answer.entries;
  if (entries.empty() || entries.front().key != key) return std::nullopt;
  Found found{.size = entries.front().bytes};
  s3::Request request{.longest_answer = std::min(found.size, kStartOfAFile)};
  if (found.size > 0) request.range = {0, request.longest_answer};
  Exchange exchange = send(key, "", request);
  if (exchange.answer.error.ends_with(" InvalidObjectState")) {
    exchange = send(key, "", {.method = "HEAD"});
    if (exchange.status == kHttpNotImplemented) return found;
  } else {
    found.start = std::move(exchange.answer.bytes);
  }
  s3::Headers headers = accepted(key, std::move(exchange)).headers;
  found.tag = headers["etag"];
  found.label = headers[kLabelHeader];
  return found;
}

void S3Files::read(const std::string& key, uint64_t offset, std::span<uint8_t> into) const {
  const auto get = [&](CallProgress& progress) {
    return Exchange{objects_->get(key, ObjectStore::Range{offset, into.size()}, progress)};
  };
  std::ranges::copy(accepted(key, watch(key, get)).answer.bytes, into.begin());
}

// Some servers refuse any condition. Frames must still reach those.
std::optional<S3Files::Exchange> S3Files::send_if(const std::optional<Found>& found,
                                                  const std::string& key, const std::string& query,
                                                  const s3::Request& request) const {
  s3::Request fenced = request;
  if (!found) fenced.headers["if-none-match"] = "*";
  if (found && !found->tag.empty()) fenced.headers["if-match"] = found->tag;
  Exchange exchange = send(key, query, fenced);
  if (exchange.status == kHttpNotImplemented) exchange = send(key, query, request);
  if (exchange.status == kHttpPreconditionFailed || exchange.status == kHttpConflict ||
      exchange.answer.status == ObjectStore::Status::kMissing)
    return std::nullopt;
  return accepted(key, std::move(exchange));
}

std::optional<std::string> S3Files::replace(const std::string& key,
                                            const std::optional<Found>& found,
                                            const Upload& upload) const {
  const s3::FilePart whole{&upload.file, 0, upload.file.size()};
  if (upload.is_always_in_parts || whole.size > upload.part_bytes)
    return replace_in_parts(key, found, upload);
  std::optional<Exchange> exchange = send_if(
      found, key, "", {.method = "PUT", .part = whole, .headers = {{kLabelHeader, upload.label}}});
  return exchange ? std::optional(exchange->headers["etag"]) : std::nullopt;
}

std::optional<std::string> S3Files::replace_in_parts(const std::string& key,
                                                     const std::optional<Found>& found,
                                                     const Upload& upload) const {
  const s3::Request begin{
      .method = "POST", .body = ByteView{}, .headers = {{kLabelHeader, upload.label}}};
  const std::string id = text_in(accepted(key, send(key, "?uploads=", begin)).answer.bytes,
                                 "InitiateMultipartUploadResult", "UploadId");
  if (id.empty()) throw Failure("{}/{}: the server began no upload in parts", location_, key);
  const std::string of_it = "uploadId=" + s3::escaped(id);
  const auto drop_parts = [&] { send(key, "?" + of_it, {.method = "DELETE"}); };
  try {
    std::vector<std::string> tags;
    for (uint64_t offset = 0, size = upload.file.size(); offset < size;
         offset += upload.part_bytes) {
      const s3::FilePart part{&upload.file, offset, std::min(upload.part_bytes, size - offset)};
      const std::string query = fmt::format("?partNumber={}&{}", tags.size() + 1, of_it);
      tags.push_back(
          accepted(key, send(key, query, {.method = "PUT", .part = part})).headers["etag"]);
    }
    const std::string parts = list_of_parts(tags);
    if (const std::optional<Exchange> end =
            send_if(found, key, "?" + of_it, {.method = "POST", .body = bytes_of(parts)})) {
      // The server may say 200 before it knows the outcome.
      std::string tag = text_in(end->answer.bytes, "CompleteMultipartUploadResult", "ETag");
      if (tag.empty()) throw Failure("{}/{}: the server did not join its parts", location_, key);
      return tag;
    }
  } catch (const Error&) {
    drop_parts();
    throw;
  }
  drop_parts();
  return std::nullopt;
}

}  // namespace ferry
