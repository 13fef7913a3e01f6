#include "net/web/server.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "net/doorway.h"
#include "net/room.h"
#include "net/socket_options.h"
#include "net/web/channel.h"
#include "net/web/request_parser.h"

namespace ferry {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr Duration kAnswerTimeout = 35s;
constexpr Duration kLingerTime = 2s;
constexpr uint64_t kSlowestBytesPerSecond = 32 * kKilobyte;
constexpr uint64_t kReadBytes = 64 * kKilobyte;
constexpr uint64_t kLeastRequestWeight = 64 * kKilobyte;
constexpr int kBadRequest = 400;
constexpr int kUnavailable = 503;

// What a request that is being served still needs of a server that may have gone.
struct BackOffice {
  template <typename Task>
  void help(Task task) {
    const std::lock_guard lock(mutex);
    if (helpers != nullptr) asio::post(*helpers, std::move(task));
  }

  std::mutex mutex;
  asio::thread_pool* helpers = nullptr;
  std::atomic<uint64_t> weight = 0;  // Of the requests that anyone may still answer.
};

// OpenSSL writes to sockets without MSG_NOSIGNAL.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

struct WebServer::Hall {
  Hall(const HostPort& bind_to, Options given, Doorman judge)
      : options(std::move(given)), doorman(std::move(judge)), doorway(loop, bind_to, {}) {}

  const Options options;
  const Doorman doorman;
  asio::io_context loop{1};
  Doorway doorway;
  Room strangers{options.seats, options.bytes};
  Room clients{options.seats, options.bytes};
  std::list<Connection> connections;
  std::vector<char> buffer = std::vector<char>(kReadBytes);
  asio::thread_pool helpers{options.helpers};
  std::shared_ptr<BackOffice> office = std::make_shared<BackOffice>();
  std::thread thread;
};

// Reads a request, waits for its answer, writes that, and starts again. Whatever may close it is
// the last thing that a step does.
class WebServer::Connection {
 public:
  using Place = std::list<Connection>::iterator;

  Connection(Hall& hall, tcp::socket socket, std::string from)
      : hall_(hall),
        from_(std::move(from)),
        channel_(std::move(socket), hall.options.tls.get()),
        timer_(hall.loop) {}

  void start(Place place) {
    place_ = place;
    seat_.enter(hall_.strangers, from_);
    await_request();
  }

 private:
  using Step = void (Connection::*)();

  void await_request() {
    parser_.emplace();
    admission_.reset();
    set_deadline(hall_.options.patience);
    parse();
  }

  void read() {
    const Channel::Progress progress = channel_.read(hall_.buffer);
    if (progress.bytes == 0) return wait_or_close(progress, &Connection::read);
    if (admission_) earn_time(progress.bytes);
    input_.append(hall_.buffer.data(), progress.bytes);
    parse();
  }

  void parse() try {
    parser_->feed(input_);
    if (parser_->has_head() && !admission_) return consult_doorman();
    if (parser_->is_done()) return serve();
    soon(&Connection::read);
    seat_.hold(admission_ ? parser_->held_bytes() : 0);
  } catch (const BadInput& error) {
    refuse({kBadRequest, error.what()});
  }

  void consult_doorman() {
    const RequestHead head = parser_->head();
    Verdict verdict = hall_.doorman(head);
    if (auto* refusal = std::get_if<WebResponse>(&verdict)) return refuse(*refusal);
    admission_ = std::get<Admission>(std::move(verdict));
    parser_->allow_body(admission_->max_body_bytes);
    seat_.enter(hall_.clients, admission_->client.empty() ? from_ : admission_->client);
    if (head.header("expect") != "100-continue") return soon(&Connection::parse);
    send("HTTP/1.1 100 Continue\r\n\r\n", &Connection::parse);
  }

  // A request weighs on the server until its Respond is gone, even if its client has hung up.
  void serve() {
    const std::shared_ptr<BackOffice>& office = hall_.office;
    const uint64_t weight = std::max(kLeastRequestWeight, parser_->body_bytes());
    if (office->weight > hall_.options.bytes) return refuse({kUnavailable, "the server is busy"});
    office->weight += weight;
    const std::shared_ptr<void> burden(nullptr,
                                       [office, weight](void*) { office->weight -= weight; });

    const auto deliver = lifetime_.guard([this](const WebResponse& response) { answer(response); });
    const Respond respond = [&loop = hall_.loop, office, burden, deliver](auto compose) {
      office->help([&loop, burden, deliver, compose = std::move(compose)] {
        asio::post(loop,
                   [deliver = deliver, response = compose()]() mutable { deliver(response); });
      });
    };
    office->help([serve = std::move(admission_->serve), body = parser_->take_body(),
                  respond]() mutable { serve(std::move(body), respond); });
    set_deadline(kAnswerTimeout);
    seat_.hold(0);
  }

  void answer(const WebResponse& response) {
    const bool again = parser_->keeps_alive();
    send(head_of(response, again) + response.body,
         again ? &Connection::await_request : &Connection::linger);
  }

  void refuse(const WebResponse& response) {
    parser_.reset();
    send(head_of(response, false) + response.body, &Connection::linger);
  }

  void send(std::string bytes, Step then) {
    output_ = std::move(bytes);
    written_ = 0;
    after_writing_ = then;
    set_deadline(hall_.options.patience);
    soon(&Connection::write);
    seat_.hold(output_.size());
  }

  void write() {
    const Channel::Progress progress = channel_.write(std::string_view(output_).substr(written_));
    if (progress.bytes == 0) return wait_or_close(progress, &Connection::write);
    earn_time(progress.bytes);
    written_ += progress.bytes;
    if (written_ < output_.size()) return soon(&Connection::write);
    std::string().swap(output_);
    soon(after_writing_);
    seat_.hold(0);
  }

  // To close with a body unread would reset the connection, and lose the answer on its way.
  void linger() {
    ::shutdown(channel_.socket().native_handle(), SHUT_WR);
    set_deadline(kLingerTime);
    discard();
  }

  void discard() {
    const Channel::Progress progress = channel_.read(hall_.buffer);
    progress.bytes > 0 ? soon(&Connection::discard) : wait_or_close(progress, &Connection::discard);
  }

  // After the others have had their turn.
  void soon(Step step) {
    asio::post(hall_.loop, lifetime_.guard([this, step] { (this->*step)(); }));
  }

  void wait_or_close(const Channel::Progress& progress, Step step) {
    if (!progress.wait) return close();
    channel_.socket().async_wait(
        *progress.wait, lifetime_.guard([this, step](std::error_code) { (this->*step)(); }));
  }

  void set_deadline(Duration patience) {
    deadline_ = Clock::now() + patience;
    watch_deadline();
  }

  // It cannot be saved up: a peer that stops has the usual patience, however fast it was.
  void earn_time(size_t bytes) {
    deadline_ = std::min(deadline_ + Duration(1s) * static_cast<int64_t>(bytes) /
                                         static_cast<int64_t>(kSlowestBytesPerSecond),
                         Clock::now() + hall_.options.patience);
  }

  void watch_deadline() {
    timer_.expires_at(deadline_);
    timer_.async_wait(lifetime_.guard([this](std::error_code superseded) {
      if (!superseded) Clock::now() < deadline_ ? watch_deadline() : close();
    }));
  }

  void close() {
    // A reset, so that the kernel too lets go of what was not read.
    if (!output_.empty()) set_option(channel_.socket(), SOL_SOCKET, SO_LINGER, ::linger{1, 0});
    hall_.connections.erase(place_);
  }

  Hall& hall_;
  const std::string from_;
  Place place_;
  Channel channel_;
  Room::Seat seat_{[this] { close(); }};
  asio::steady_timer timer_;
  Clock::time_point deadline_;

  std::string input_;
  std::optional<RequestParser> parser_;
  std::optional<Admission> admission_;

  std::string output_;
  size_t written_ = 0;
  Step after_writing_ = nullptr;
  Lifetime lifetime_;
};

WebServer::WebServer(const HostPort& bind_to, Options options, Doorman doorman)
    : hall_(std::make_unique<Hall>(bind_to, std::move(options), std::move(doorman))) {
  Hall& hall = *hall_;
  hall.office->helpers = &hall.helpers;
  hall.doorway.open({[&hall](tcp::socket socket, const std::string& from) {
    const auto place =
        hall.connections.emplace(hall.connections.end(), hall, std::move(socket), from);
    place->start(place);
  }});
  hall.thread = std::thread([&hall] {
    block_broken_pipe_signal();
    hall.loop.run();
  });
}

WebServer::~WebServer() {
  hall_->loop.stop();
  hall_->thread.join();
  {
    const std::lock_guard lock(hall_->office->mutex);
    hall_->office->helpers = nullptr;
  }
  hall_->helpers.stop();
  hall_->helpers.join();
}

uint16_t WebServer::port() const { return hall_->doorway.port(); }

}  // namespace ferry
