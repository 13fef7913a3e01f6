#pragma once

#include <mutex>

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

struct Request {
  const char* method = "GET";
  // The path and the query, in the form that is signed: escaped, and with the parameters sorted.
  std::string target;
  std::optional<ByteView> body;
  std::optional<ObjectStore::Range> range;
  uint64_t longest_answer = 0;  // An error's own text may be longer.
};

struct Response {
  long status = 0;
  Bytes body;
};

// Escapes a value for a query.
std::string escaped(const std::string& text);

// Signs requests and sends them, over connections that it keeps open. Any thread may use it.
class Connections {
 public:
  explicit Connections(Account account);

  const Account& account() const { return account_; }
  // Throws Failure unless a whole answer comes. It follows no redirection.
  Response send(const Request& request, CallProgress& progress);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle take_handle();

  const Account account_;
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

}  // namespace ferry::s3
