#include "connection.h"

#include <pxr/base/js/json.h>
#include <pxr/base/js/utils.h>
#include <pxr/base/tf/errorMark.h>
#include <pxr/base/tf/getenv.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <system_error>

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {
namespace {

// Its standard input and output are the socket.
pid_t start(std::vector<std::string> command, int socket) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t i = 0; i < command.size(); ++i) arguments[i] = command[i].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, socket, STDOUT_FILENO);
  pid_t process = 0;
  const int error =
      posix_spawnp(&process, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  return error == 0 ? process : 0;
}

void send_all(int socket, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = send(socket, text.data(), text.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return;  // The reader meets the end too, and says so.
    text.remove_prefix(std::max<ssize_t>(count, 0));
  }
}

bool receive_all(int socket, void* start, size_t size) {
  for (char* place = static_cast<char*>(start); size > 0;) {
    const ssize_t count = recv(socket, place, size, MSG_WAITALL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    place += count;
    size -= count;
  }
  return true;
}

std::optional<JsObject> receive_answer(int socket) {
  std::string line;
  for (char letter = 0; letter != '\n'; line += letter) {
    if (!receive_all(socket, &letter, 1)) return std::nullopt;
  }
  const JsValue answer = JsParseString(line);
  return answer.IsObject() ? std::optional(answer.GetJsObject()) : std::nullopt;
}

// Returns the first file that it could not write, if any. It leaves alone those that have not
// changed, so that Ferry does not look at them again.
std::string write_layers(const Snapshot& snapshot, const Snapshot* written) {
  TfErrorMark errors;
  for (const auto& [file, layer] : snapshot.layers) {
    if (written && written->layers.count(file) > 0 && written->layers.at(file) == layer) continue;
    if (layer->Export(file)) continue;
    errors.Clear();
    return file;
  }
  return {};
}

}  // namespace

Connection::Connection(const std::vector<std::string>& options) {
  std::vector<std::string> command{TfGetenv("FERRY", "ferry"), "view"};
  command.insert(command.end(), options.begin(), options.end());
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot make a socket");
  socket_ = ends[0];
  process_ = start(command, ends[1]);
  const int error = errno;
  close(ends[1]);
  if (process_ == 0) {
    close(socket_);
    throw std::system_error(error, std::generic_category(),
                            "cannot start " + command[0] + ", whose path FERRY may give");
  }
  sender_ = std::thread(&Connection::send_edits, this);
  reader_ = std::thread(&Connection::read_answers, this);
}

Connection::~Connection() {
  if (!news().has_ended) kill(process_, SIGTERM);
  shutdown(socket_, SHUT_RDWR);
  reader_.join();
  sender_.join();
  close(socket_);
  std::thread([process = process_] { waitpid(process, nullptr, 0); }).detach();
}

void Connection::show(const std::shared_ptr<const Snapshot>& snapshot, const JsObject& view) {
  const std::lock_guard lock(mutex_);
  if (snapshot == snapshot_ && view == view_) return;
  snapshot_ = snapshot;
  view_ = view;
  ++edit_;
  if (news_.has_ended) return;
  news_.progress = 0;
  news_.is_over = news_.has_failed = false;
  news_.trouble.clear();
  changed_.notify_all();
}

Connection::News Connection::news() const {
  const std::lock_guard lock(mutex_);
  return news_;
}

// A file that changed while Ferry read it would be refused, so each edit waits for the last.
void Connection::send_edits() {
  std::shared_ptr<const Snapshot> written;
  uint64_t sent = 0;
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return news_.has_ended || (taken_ == sent && edit_ != sent); });
    if (news_.has_ended) return;
    sent = edit_;
    const std::shared_ptr<const Snapshot> snapshot = snapshot_;
    JsObject request = view_;
    lock.unlock();

    request["edit"] = JsValue(sent);
    request["stage"] = JsValue(snapshot->file);
    request["has_changed"] = JsValue(snapshot != written);
    if (const std::string file = write_layers(*snapshot, written.get()); !file.empty()) {
      written = nullptr;
      lock.lock();
      fail(taken_ = sent, "cannot write " + file);
      continue;
    }
    written = snapshot;
    std::string line = JsWriteToString(request);
    std::replace(line.begin(), line.end(), '\n', ' ');
    send_all(socket_, line + '\n');
  }
}

void Connection::read_answers() {
  while (const std::optional<JsObject> answer = receive_answer(socket_)) {
    std::shared_ptr<Picture> picture;
    if (answer->count("width") > 0) {
      picture = std::make_shared<Picture>();
      picture->width = answer->at("width").GetInt();
      picture->height = answer->at("height").GetInt();
      picture->values.resize(size_t{4} * picture->width * picture->height);
      if (!receive_all(socket_, picture->values.data(), sizeof(float) * picture->values.size()))
        break;
    }
    take(*answer, std::move(picture));
  }
  const std::lock_guard lock(mutex_);
  fail(edit_, "`ferry view` has ended; its standard error may say why");
  news_.has_ended = true;
  changed_.notify_all();
}

void Connection::take(const JsObject& answer, std::shared_ptr<const Picture> picture) {
  const auto get = [&](const char* key) { return JsFindValue(answer, key).value_or(JsValue()); };
  const std::lock_guard lock(mutex_);
  if (get("folder")) {
    news_.folder = get("folder").GetString();
  } else if (get("taken")) {
    taken_ = get("taken").GetUInt64();
    changed_.notify_all();
  } else if (const uint64_t edit = get("edit").GetUInt64(); get("failure")) {
    fail(edit, get("failure").GetString());
  } else if (picture) {
    if (edit > failed_) news_.picture = std::move(picture);
  } else if (edit == edit_) {
    news_.progress = get("progress").GetReal();
    news_.is_over = get("is_over").GetBool();
    news_.trouble = get("trouble").GetString();
  }
}

// The picture goes, since it would pass for one of the stage as it is now.
void Connection::fail(uint64_t edit, std::string trouble) {
  if (edit != edit_) return;
  failed_ = edit;
  news_.picture = nullptr;
  news_.is_over = news_.has_failed = true;
  news_.trouble = std::move(trouble);
}

}  // namespace hd_ferry
