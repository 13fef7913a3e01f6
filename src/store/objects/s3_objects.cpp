#include "store/objects/s3_objects.h"

#include <algorithm>
#include <map>
#include <pugixml.hpp>

#include "base/error.h"
#include "base/units.h"

namespace ferry {
namespace {

using Status = ObjectStore::Status;

constexpr uint64_t kLargestObject = 5 * kGigabyte;  // That one request can store.
constexpr uint64_t kLongestListing = 4 * kMegabyte;
constexpr size_t kLongestCode = 60;

const std::map<std::string_view, Status> kErrorCodes = {
    {"AccessDenied", Status::kRefused},
    {"AuthorizationHeaderMalformed", Status::kRefused},
    {"BadDigest", Status::kUnavailable},
    {"EntityTooLarge", Status::kRefused},
    {"ExpiredToken", Status::kRefused},
    {"IncompleteBody", Status::kUnavailable},
    {"InternalError", Status::kUnavailable},
    {"InvalidAccessKeyId", Status::kRefused},
    {"InvalidObjectState", Status::kRefused},
    {"InvalidRange", Status::kMissing},
    {"InvalidToken", Status::kRefused},
    {"NoSuchBucket", Status::kRefused},
    {"NoSuchKey", Status::kMissing},
    {"OperationAborted", Status::kUnavailable},
    {"PermanentRedirect", Status::kRefused},
    {"QuotaExceeded", Status::kFull},
    {"RequestTimeTooSkewed", Status::kRefused},
    {"RequestTimeout", Status::kUnavailable},
    {"SignatureDoesNotMatch", Status::kRefused},
    {"SlowDown", Status::kUnavailable},
    {"TemporaryRedirect", Status::kUnavailable},
    {"XAmzContentSHA256Mismatch", Status::kUnavailable},
};

Status status_of_http(long status) {
  if (status == 507) return Status::kFull;
  const bool may_pass = status >= 500 || status == 404 || status == 408 || status == 429;
  return may_pass ? Status::kUnavailable : Status::kRefused;
}

// Only an error's code is ever shown, since the rest may quote the request, and so its keys.
bool may_be_shown(const std::string& code, const s3::Account& account) {
  const auto is_plain = [](unsigned char one) { return std::isalpha(one) != 0 || one == '.'; };
  const auto quotes = [&](const std::string& key) { return code.find(key) != code.npos; };
  return !code.empty() && code.size() <= kLongestCode && std::ranges::all_of(code, is_plain) &&
         !quotes(account.key_id) && !quotes(account.secret_key);
}

ObjectStore::Answer failure_of(const s3::Response& response, const s3::Account& account) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string code = document.child("Error").child_value("Code");
  const auto known = kErrorCodes.find(code);
  std::string said = fmt::format("the server answered {}", response.status);
  if (known != kErrorCodes.end() || may_be_shown(code, account)) said += " " + code;
  return {known != kErrorCodes.end() ? known->second : status_of_http(response.status), said};
}

}  // namespace

S3Objects::S3Objects(s3::Account account, std::string bucket, std::string prefix)
    : connections_(std::move(account)), bucket_(std::move(bucket)), prefix_(std::move(prefix)) {}

S3Objects::Answer S3Objects::put(const std::string& key, ByteView bytes, CallProgress& progress) {
  return ask({"PUT", target_of(key), bytes}, progress);
}

S3Objects::Answer S3Objects::get(const std::string& key, std::optional<Range> range,
                                 CallProgress& progress) {
  const uint64_t longest = range ? range->size : kLargestObject;
  Answer answer = ask({"GET", target_of(key), {}, range, longest}, progress);
  // A range that only begins within the object is cut short, with no error.
  if (answer.ok() && range && answer.bytes.size() != range->size) {
    return {Status::kMissing, key + " is too short"};
  }
  return answer;
}

S3Objects::Answer S3Objects::list(const std::string& prefix, const std::string& after,
                                  CallProgress& progress) {
  std::string query =
      fmt::format("list-type=2&max-keys={}&prefix={}", kPageEntries, s3::escaped(prefix_ + prefix));
  if (!after.empty()) query += "&start-after=" + s3::escaped(prefix_ + after);

  // A page may be empty though more follow, and then only its token leads on.
  Answer page{.has_more = true};
  for (std::string token; page.has_more && page.entries.empty();) {
    const std::string resumed =
        token.empty() ? "" : "continuation-token=" + s3::escaped(token) + "&";
    const std::string target = fmt::format("/{}?{}{}", bucket_, resumed, query);
    Answer answer = ask({.target = target, .longest_answer = kLongestListing}, progress);
    if (!answer.ok()) return answer;

    pugi::xml_document document;
    const bool is_whole = document.load_buffer(answer.bytes.data(), answer.bytes.size());
    const pugi::xml_node result = document.child("ListBucketResult");
    page.has_more = result.child("IsTruncated").text().as_bool();
    const std::string next_token = result.child_value("NextContinuationToken");
    if (!is_whole || result.empty() || (page.has_more && next_token == token)) {
      throw Failure("the server's answer is not a listing");
    }
    token = next_token;
    for (const pugi::xml_node& object : result.children("Contents")) {
      const std::string key = object.child_value("Key");
      if (!key.starts_with(prefix_ + prefix) || key <= prefix_ + after || key.ends_with('/'))
        continue;
      page.entries.push_back({key.substr(prefix_.size()), object.child("Size").text().as_ullong()});
    }
  }
  std::ranges::sort(page.entries, {}, &ObjectStore::Entry::key);
  return page;
}

S3Objects::Answer S3Objects::remove(const std::string& key, CallProgress& progress) {
  const Answer answer = ask({"DELETE", target_of(key)}, progress);
  return answer.status == Status::kMissing ? Answer{} : answer;
}

// A key that came from a listing may have any character.
std::string S3Objects::target_of(const std::string& key) const {
  std::string target = fmt::format("/{}/{}", bucket_, prefix_);
  for (const char letter : key) target += letter == '/' ? "/" : s3::escaped({letter});
  return target;
}

S3Objects::Exchange S3Objects::exchange(const s3::Request& request, CallProgress& progress) {
  if (connections_.account().key_id.empty() || connections_.account().secret_key.empty()) {
    return {{Status::kRefused, "AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is not set"}};
  }
  s3::Response response = connections_.send(request, progress);
  if (response.status / 100 != 2)
    return {failure_of(response, connections_.account()), response.status};
  const auto& range = request.range;
  if (range && response.status != 206 &&
      (range->offset > 0 || response.body.size() > range->size)) {
    return {{Status::kRefused, "the server ignores ranges"}};
  }
  return {{.bytes = std::move(response.body)}, response.status, std::move(response.headers)};
}

std::unique_ptr<S3Objects> open_s3_objects(const std::string& location) {
  const std::string path = location.substr(location.find("//") + 2) + '/';
  const size_t slash = path.find('/');
  return std::make_unique<S3Objects>(s3::Account::from_environment(), path.substr(0, slash),
                                     path.substr(slash + 1));
}

}  // namespace ferry
