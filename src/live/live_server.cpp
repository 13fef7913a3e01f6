#include "live/live_server.h"

#include "page/serving.h"
#include "render/image/exr.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kRoutePrefix = "/live/";
constexpr uint64_t kMostBodyBytes = 16 * kKilobyte;
constexpr uint64_t kBufferedBytes = 256 * kMegabyte;  // A picture has up to 10 MB.
constexpr uint32_t kHelpers = 6;
constexpr size_t kMostWaiters = 16;
constexpr std::chrono::seconds kLongestWait{20};

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

WebResponse json_response(const Json& body, int status = 200) {
  return private_response(status, to_text(body), "application/json");
}

WebResponse refusal(int status, const std::string& message) {
  return json_response({{"message", message}}, status);
}

Session::Print print_for(const Session& session, const Json& request) {
  return session.print(request.value("snapshot", 0U), request.value("layer", "frame") == "region");
}

// The RGBA that the page shows, or else the EXR that the job gave, in the mix that it was rendered
// in. A header says where the pixels belong and what they show.
WebResponse picture_response(const Session::Print& print, const DisplayTable* display,
                             bool as_exr) {
  if (!print.layer.picture) return refusal(404, "there is no such picture now");
  const Picture& picture = *print.layer.picture;
  const PixelRect& window = picture.image.window;
  WebResponse response = private_response(200,
                                          as_exr ? std::string(text_of(encode_exr(picture.image)))
                                                 : picture.develop(print.mix, display),
                                          "application/octet-stream");
  response.headers["Ferry-Picture"] =
      to_text({{"serial", print.layer.serial},
               {"edit", print.layer.edit},
               {"spp", picture.samples},
               {"resolution", {picture.image.width, picture.image.height}},
               {"window", {window.x0, window.y0, window.x1, window.y1}}});
  return response;
}

Json describe(const std::optional<Pick>& pick) {
  if (!pick) return nullptr;
  const auto list = [](Vec3d v) { return Json{v.x, v.y, v.z}; };
  return {{"object", pick->object},
          {"position", list(pick->position)},
          {"normal", list(pick->normal)},
          {"is_emitter", pick->is_emitter}};
}

std::optional<PixelRect> region_in(const Json& request) {
  if (request.at("region").is_null()) return std::nullopt;
  const std::array<uint32_t, 4> ends = request["region"];
  return PixelRect{ends[0], ends[1], ends[2], ends[3]};
}

// Each of these is answered with the state that it leaves.
using Action = void (*)(Session&, const Json& request);
constexpr std::pair<std::string_view, Action> kActions[] = {
    {"change",
     [](Session& session, const Json& request) {
       session.change(request.at("changes"), request.value("gesture", ""));
     }},
    {"undo", [](Session& session, const Json&) { session.undo(); }},
    {"revert", [](Session& session, const Json&) { session.revert(); }},
    {"region",
     [](Session& session, const Json& request) { session.set_region(region_in(request)); }},
    {"solo",
     [](Session& session, const Json& request) {
       session.solo(request.value("groups", Json::array()), request.value("light", uint64_t{0}),
                    request.value("emitter", ""));
     }},
    {"find",
     [](Session& session, const Json& request) { session.find_lights(request.at("text")); }},
    {"add",
     [](Session& session, const Json& request) {
       const std::array<double, 3> target = request.at("target");
       session.add_light(request.at("type"), {target[0], target[1], target[2]});
     }},
    {"copy",
     [](Session& session, const Json& request) { session.copy_light(request.at("light")); }},
    {"delete",
     [](Session& session, const Json& request) { session.delete_light(request.at("light")); }},
    {"final", [](Session& session, const Json&) { session.submit_final([] {}); }},
    {"save",
     [](Session& session, const Json& request) { session.save(request.value("name", "")); }},
    {"snapshot", [](Session& session, const Json&) { session.take_snapshot(); }},
    {"restore", [](Session& session,
                   const Json& request) { session.restore_snapshot(request.at("snapshot")); }},
    {"drop",
     [](Session& session, const Json& request) { session.drop_snapshot(request.at("snapshot")); }},
    {"take",
     [](Session& session, const Json& request) { session.take_offer(request.at("offer")); }},
    {"decline",
     [](Session& session, const Json& request) { session.decline_offer(request.at("offer")); }},
};

WebResponse answer(Session& session, const std::string& route, const Json& request) {
  if (route == "picture" || route == "exr")
    return picture_response(print_for(session, request), session.display(), route == "exr");
  if (route == "pick")
    return json_response(describe(session.pick(request.at("x"), request.at("y"))));
  for (const auto& [name, act] : kActions) {
    if (name != route) continue;
    act(session, request);
    return json_response(session.state());
  }
  return refusal(404, "there is no such route; see docs/live.md");
}

}  // namespace

LiveServer::LiveServer(Session& session, uint16_t port)
    : session_(session),
      server_({"127.0.0.1", port}, {.bytes = kBufferedBytes, .helpers = kHelpers},
              [this](const RequestHead& head) { return judge(head); }) {
  session.set_on_change([this] { release_waiters(Clock::time_point::max()); });
}

LiveServer::~LiveServer() {
  session_.set_on_change([] {});
}

std::string LiveServer::url() const {
  return fmt::format("http://127.0.0.1:{}/#{}", server_.port(), to_hex(secret_));
}

WebServer::Verdict LiveServer::judge(const RequestHead& head) {
  if (is_from_another_site(head, "http") || !is_addressed_to_loopback(head))
    return refusal(403, "another site's page may not ask");
  const PageFile* file = find_page_file(head.target, "live/index.html");
  if (head.method == "GET" && file != nullptr) return response_with(*file);
  const std::optional<Bits256> secret = from_hex(head.header("ferry-secret"));
  if (!secret || !same_secret(*secret, secret_))
    return refusal(403,
                   "open the whole address that `ferry live` printed, with all that follows its #");
  if (head.method != "POST" || !head.target.starts_with(kRoutePrefix))
    return refusal(404, "there is no such route; see docs/live.md");
  return WebServer::Admission{
      std::bind_front(&LiveServer::serve, this, head.target.substr(kRoutePrefix.size())),
      kMostBodyBytes};
}

void LiveServer::serve(const std::string& route, const std::string& body,
                       const WebServer::Respond& respond) {
  WebResponse response;
  try {
    const Json request = Json::parse(body);
    if (route == "state") return await_news(request.value("after", uint64_t{0}), respond);
    if (route == "final" && request.value("detach", false)) return send_detached_final(respond);
    response = answer(session_, route, request);
  } catch (const Json::exception& error) {
    response = refusal(400, error.what());
  } catch (const BadInput& error) {
    response = refusal(400, error.what());
  } catch (const std::exception& error) {
    response = refusal(500, error.what());
  }
  respond([response = std::move(response)]() mutable { return std::move(response); });
}

// The page sends its requests one at a time, so an answer that waited for the farm would hold up
// its edits. Once the request is answered, the state tells how the final has fared.
void LiveServer::send_detached_final(const WebServer::Respond& respond) {
  bool is_answered = false;
  try {
    session_.submit_final([&] {
      is_answered = true;
      send_state(respond);
    });
  } catch (const std::exception&) {
    if (!is_answered) throw;
  }
}

// The version is read under the lock, so a change either shows in it or finds the waiter.
void LiveServer::await_news(uint64_t version, const WebServer::Respond& respond) {
  const std::lock_guard lock(mutex_);
  if (session_.version() != version) return send_state(respond);
  waiters_.push_back({respond, Clock::now()});
  if (waiters_.size() <= kMostWaiters) return;
  send_state(waiters_.front().respond);
  waiters_.pop_front();
}

void LiveServer::send_state(const WebServer::Respond& respond) {
  respond([this] { return json_response(session_.state()); });
}

void LiveServer::release_old_waiters() { release_waiters(Clock::now() - kLongestWait); }

// Answers the requests that have waited since then, or longer.
void LiveServer::release_waiters(Clock::time_point since) {
  const std::lock_guard lock(mutex_);
  for (; !waiters_.empty() && waiters_.front().since <= since; waiters_.pop_front())
    send_state(waiters_.front().respond);
}

}  // namespace ferry
