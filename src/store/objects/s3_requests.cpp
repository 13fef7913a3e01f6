#include "store/objects/s3_requests.h"

#include <curl/curl.h>

#include <algorithm>

#include "base/error.h"
#include "base/system/shared_library.h"
#include "base/units.h"
#include "net/crypto.h"
#include "store/objects/s3_signature.h"

namespace ferry::s3 {
namespace {

constexpr uint64_t kLongestError = 64 * kKilobyte;
constexpr long kBufferBytes = 128 * kKilobyte;
// No server minds a signature that is off by fewer seconds than this.
constexpr std::time_t kHarmlessSkew = 60;

// With the libraries that it needs, it would add 4.5 MB to every process, and slow every start.
struct Curl {
  template <typename Signature>
  using Function = SharedLibrary::Function<Signature>;

  SharedLibrary code{"libcurl.so.4", "libcurl"};
  Function<decltype(curl_global_init)> global_init{code, "curl_global_init"};
  Function<decltype(curl_easy_init)> easy_init{code, "curl_easy_init"};
  Function<decltype(curl_easy_setopt)> easy_setopt{code, "curl_easy_setopt"};
  Function<decltype(curl_easy_perform)> easy_perform{code, "curl_easy_perform"};
  Function<decltype(curl_easy_getinfo)> easy_getinfo{code, "curl_easy_getinfo"};
  Function<decltype(curl_easy_strerror)> easy_strerror{code, "curl_easy_strerror"};
  Function<decltype(curl_easy_reset)> easy_reset{code, "curl_easy_reset"};
  Function<decltype(curl_easy_cleanup)> easy_cleanup{code, "curl_easy_cleanup"};
  Function<decltype(curl_easy_escape)> easy_escape{code, "curl_easy_escape"};
  Function<decltype(curl_getdate)> getdate{code, "curl_getdate"};
  Function<decltype(curl_url)> url{code, "curl_url"};
  Function<decltype(curl_url_set)> url_set{code, "curl_url_set"};
  Function<decltype(curl_url_get)> url_get{code, "curl_url_get"};
  Function<decltype(curl_url_cleanup)> url_cleanup{code, "curl_url_cleanup"};
  Function<decltype(curl_free)> free{code, "curl_free"};
  Function<decltype(curl_slist_append)> slist_append{code, "curl_slist_append"};
  Function<decltype(curl_slist_free_all)> slist_free_all{code, "curl_slist_free_all"};
};

const Curl& curl() {
  static const Curl loaded;
  return loaded;
}

template <typename T, typename Deleter>
std::unique_ptr<T, Deleter> owned(T* pointer, Deleter deleter) {
  return {pointer, deleter};
}

std::string variable(const char* name, const std::string& otherwise = "") {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : otherwise;
}

struct Transfer {
  static size_t receive(char* data, size_t /*one*/, size_t size, void* transfer) {
    auto& self = *static_cast<Transfer*>(transfer);
    if (self.body.size() + size > self.longest_body) return 0;
    append(self.body, bytes_of(std::string_view(data, size)));
    return size;
  }

  static size_t receive_header(char* data, size_t /*one*/, size_t size, void* transfer) {
    constexpr size_t kMostHeaders = 200;
    Headers& headers = static_cast<Transfer*>(transfer)->headers;
    const std::string_view line(data, size);
    const size_t colon = line.find(':');
    if (colon == line.npos || headers.size() >= kMostHeaders) return size;
    std::string name(line.substr(0, colon));
    std::ranges::transform(name, name.begin(), [](unsigned char one) { return std::tolower(one); });
    std::string_view value = line.substr(colon + 1, line.find_last_not_of(" \t\r\n") - colon);
    value.remove_prefix(std::min(value.find_first_not_of(" \t"), value.size()));
    headers[name] = value;
    return size;
  }

  static size_t send(char* into, size_t /*one*/, size_t most, void* transfer) try {
    auto& self = *static_cast<Transfer*>(transfer);
    const size_t size = std::min<uint64_t>(most, self.part.size - self.position);
    self.part.file->read_at(self.part.offset + self.position,
                            {reinterpret_cast<uint8_t*>(into), size});
    self.position += size;
    return size;
  } catch (const Error&) {
    return CURL_READFUNC_ABORT;
  }

  // libcurl begins again if the server had closed a connection that was kept.
  static int seek(void* transfer, curl_off_t offset, int /*from_the_start*/) {
    static_cast<Transfer*>(transfer)->position = offset;
    return CURL_SEEKFUNC_OK;
  }

  static int report(void* transfer, curl_off_t /*to_receive*/, curl_off_t received,
                    curl_off_t /*to_send*/, curl_off_t sent) {
    auto& self = *static_cast<Transfer*>(transfer);
    if (received + sent != self.moved) ++self.progress.steps;
    self.moved = received + sent;
    return self.progress.is_abandoned ? 1 : 0;
  }

  CallProgress& progress;
  uint64_t longest_body = 0;
  Bytes body;
  curl_off_t moved = 0;
  Headers headers;
  FilePart part;
  uint64_t position = 0;  // In the part.
};

// The host and the target, as the server sees them.
std::pair<std::string, std::string> locate(const std::string& endpoint, const std::string& target) {
  const auto url = owned(curl().url(), curl().url_cleanup);
  if (curl().url_set(url.get(), CURLUPART_URL, endpoint.c_str(), CURLU_DEFAULT_SCHEME) != CURLUE_OK)
    throw Failure("AWS_ENDPOINT_URL is not a URL");
  const auto part = [&](CURLUPart which) -> std::string {
    char* text = nullptr;
    if (curl().url_get(url.get(), which, &text, CURLU_NO_DEFAULT_PORT) != CURLUE_OK) return {};
    return owned(text, curl().free).get();
  };
  const std::string port = part(CURLUPART_PORT);
  const std::string path = part(CURLUPART_PATH);
  return {part(CURLUPART_HOST) + (port.empty() ? "" : ":" + port),
          (path == "/" ? "" : path) + target};
}

std::pair<Bits256, std::string> digests_of(const Request& request, CallProgress& progress) {
  if (request.body) return {sha256(*request.body), md5(*request.body)};
  if (!request.part) return {sha256({}), ""};
  Bytes piece;
  return sha256_and_md5([&, rest = *request.part]() mutable -> ByteView {
    piece.resize(std::min<uint64_t>(rest.size, kBufferBytes));
    rest.file->read_at(rest.offset, piece);
    rest.offset += piece.size();
    rest.size -= piece.size();
    ++progress.steps;
    return piece;
  });
}

auto headers_of(const Request& request, const Account& account, std::time_t skew,
                CallProgress& progress) {
  const auto [host, target] = locate(account.endpoint, request.target);
  const auto [hash, short_hash] = digests_of(request, progress);
  Headers headers = request.headers;
  headers["host"] = host;
  // The server checks the body against this hash, so it stores no bytes that changed on the way.
  headers["x-amz-content-sha256"] = to_hex(hash);
  if (request.body || request.part) headers["content-type"] = "application/octet-stream";
  // A bucket with Object Lock takes nothing without it.
  if (!short_hash.empty()) headers["content-md5"] = to_base64(short_hash);
  if (!account.session_token.empty()) headers["x-amz-security-token"] = account.session_token;
  sign(headers, request.method, target, account, std::time(nullptr) + skew);
  curl_slist* list = nullptr;
  for (const auto& [name, value] : headers)
    list = curl().slist_append(list, fmt::format("{}: {}", name, value).c_str());
  return owned(list, curl().slist_free_all);
}

}  // namespace

Account Account::from_environment() {
  const std::string region = variable("AWS_REGION", variable("AWS_DEFAULT_REGION", "us-east-1"));
  std::string endpoint =
      variable("AWS_ENDPOINT_URL_S3",
               variable("AWS_ENDPOINT_URL", "https://s3." + region + ".amazonaws.com"));
  while (endpoint.ends_with('/')) endpoint.pop_back();
  return {endpoint,
          region,
          variable("AWS_ACCESS_KEY_ID"),
          variable("AWS_SECRET_ACCESS_KEY"),
          variable("AWS_SESSION_TOKEN"),
          variable("AWS_CA_BUNDLE")};
}

std::string escaped(const std::string& text) {
  return owned(curl().easy_escape(nullptr, text.c_str(), 0), curl().free).get();
}

Connections::Connections(Account account) : account_(std::move(account)) {
  curl().global_init(CURL_GLOBAL_DEFAULT);
}

// Servers have several codes for a signature whose time is off, but all say what time it is.
Response Connections::send(const Request& request, CallProgress& progress) {
  const std::time_t skew = skew_;
  Response response = send_once(request, skew, progress);
  if (response.status != 400 && response.status != 403) return response;
  const std::time_t date = curl().getdate(response.headers["date"].c_str(), nullptr);
  if (date <= 0) return response;
  const std::time_t found = date - std::time(nullptr);
  if (std::abs(found - skew) < kHarmlessSkew) return response;
  skew_ = found;
  return send_once(request, found, progress);
}

Response Connections::send_once(const Request& request, std::time_t skew, CallProgress& progress) {
  Handle handle = take_handle();
  const auto set = [&](CURLoption option, auto value) {
    curl().easy_setopt(handle.get(), option, value);
  };
  Transfer transfer{progress, std::max(request.longest_answer, kLongestError)};
  const auto headers = headers_of(request, account_, skew, progress);
  set(CURLOPT_URL, (account_.endpoint + request.target).c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_DEFAULT_PROTOCOL, "https");
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_PATH_AS_IS, 1L);  // A key with ".." in it must not name another.
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_WRITEFUNCTION, &Transfer::receive);
  set(CURLOPT_WRITEDATA, &transfer);
  set(CURLOPT_HEADERFUNCTION, &Transfer::receive_header);
  set(CURLOPT_HEADERDATA, &transfer);
  set(CURLOPT_XFERINFOFUNCTION, &Transfer::report);
  set(CURLOPT_XFERINFODATA, &transfer);
  set(CURLOPT_NOPROGRESS, 0L);
  if (!account_.authorities_file.empty()) set(CURLOPT_CAINFO, account_.authorities_file.c_str());
  if (request.body) {
    // Given a null pointer, libcurl would read standard input.
    set(CURLOPT_POSTFIELDS, request.body->empty() ? "" : text_of(*request.body).data());
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
  }
  if (request.part) {
    transfer.part = *request.part;
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.part->size));
    set(CURLOPT_READFUNCTION, &Transfer::send);
    set(CURLOPT_READDATA, &transfer);
    set(CURLOPT_SEEKFUNCTION, &Transfer::seek);
    set(CURLOPT_SEEKDATA, &transfer);
  }
  if (std::string_view(request.method) == "HEAD") set(CURLOPT_NOBODY, 1L);
  if (const auto& range = request.range) {
    set(CURLOPT_RANGE,
        fmt::format("{}-{}", range->offset, range->offset + range->size - 1).c_str());
    transfer.body.reserve(range->size);
  }

  // libcurl's longer message may quote the address, and so a password.
  const CURLcode result = curl().easy_perform(handle.get());
  if (result == CURLE_WRITE_ERROR) throw Failure("the server sent more than was asked for");
  if (result != CURLE_OK) throw Failure("{}", curl().easy_strerror(result));
  Response response{.body = std::move(transfer.body), .headers = std::move(transfer.headers)};
  curl().easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);

  curl().easy_reset(handle.get());
  const std::lock_guard lock(mutex_);
  idle_.push_back(std::move(handle));
  return response;
}

Connections::Handle Connections::take_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return {curl().easy_init(), [](void* done) { curl().easy_cleanup(done); }};
  Handle handle = std::move(idle_.back());
  idle_.pop_back();
  return handle;
}

}  // namespace ferry::s3
