#pragma once

#include <ctime>
#include <map>
#include <mutex>

#include "base/system/file.h"
#include "store/objects/blocking_objects.h"

namespace ferry::s3 {

struct Account {
  // From the variables that Amazon's own tools read.
  static Account from_environment();

  std::string endpoint;  // Such as "https://s3.us-east-1.amazonaws.com".
  std::string region;
  std::string key_id;
  std::string secret_key;
  std::string session_token;
  std::string authorities_file;
};

using Headers = std::map<std::string, std::string>;  // By their names in lower case.

// A body that is read from a file as it is sent.
struct FilePart {
  const File* file = nullptr;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Request {
  const char* method = "GET";
  // The path and the query, in the form that is signed: escaped, and with the parameters sorted.
  std::string target;
  std::optional<ByteView> body;
  std::optional<ObjectStore::Range> range;
  uint64_t longest_answer = 0;   // An error's own text may be longer.
  std::optional<FilePart> part;  // In place of `body`.
  Headers headers;               // Besides those that every request has.
};

struct Response {
  long status = 0;
  Bytes body;
  Headers headers;
};

// Escapes a value for a query, or one part of a path.
std::string escaped(const std::string& text);

// Signs requests and sends them, over connections that it keeps open. Any thread may use it.
class Connections {
 public:
  explicit Connections(Account account);

  const Account& account() const { return account_; }
  // Throws Failure unless a whole answer comes. It follows no redirection. A request that is
  // refused while this machine's clock is off is signed again, with the server's time.
  Response send(const Request& request, CallProgress& progress);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Response send_once(const Request& request, std::time_t skew, CallProgress& progress);
  Handle take_handle();

  const Account account_;
  std::atomic<std::time_t> skew_ = 0;  // How far the server's clock is ahead.
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

}  // namespace ferry::s3
