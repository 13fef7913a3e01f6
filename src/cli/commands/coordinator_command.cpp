#include <malloc.h>

#include "base/hash.h"
#include "cli/commands/commands.h"
#include "cli/ops/etcd/member_watch.h"
#include "cli/ops/log_rotation.h"
#include "cli/ops/private_folders.h"
#include "cli/options/coordinator_access.h"
#include "cli/options/node_options.h"
#include "cli/options/options.h"
#include "client/outputs/frame_writer.h"
#include "coordinator/coordinator.h"
#include "coordinator/election/coordinator_registry.h"
#include "coordinator/gateway/gateway.h"
#include "coordinator/http/http_server.h"
#include "coordinator/http/revocation_list.h"
#include "net/tcp_transport.h"
#include "net/web/client.h"
#include "protocol/probe/kernel_probe.h"
#include "store/etcd_metadata.h"
#include "store/objects/open_store.h"

namespace ferry {
namespace {

constexpr uint32_t kComputeThreads = 4;
constexpr uint32_t kGatewayComputeThreads = 2;

struct CoordinatorCommand {
  NodeOptions node{.listen = {"127.0.0.1", 7400}};
  HostPort http{"127.0.0.1", 7480};
  uint16_t gateway_port = 0;
  EtcdOptions etcd;
  ReplicaAllowance replicas;
  // --rotate-logs bounds the logs in a folder. It is off because nodes log to standard error, which
  // their supervisor usually keeps. Turn it on where that goes to plain files, as `ferry farm up`
  // does. See journal/deployment.md.
  std::string logs;
  Duration keep_unused = CoordinatorOptions().keep_unused;
  uint64_t library_memory = CoordinatorOptions().library_memory;
  JobLimits limits;
  uint32_t copies = CoordinatorOptions().copies;
  std::string store;
  std::string outputs;
};

// A Gateway with a loop and a port of its own. Its methods may be called from any thread.
class GatewayThread {
 public:
  GatewayThread(const NodeOptions& node, uint16_t port)
      : runtime_(node.name, kGatewayComputeThreads, node.log),
        transport_(runtime_, {node.listen.host, port}, node.advertised_host(node.listen),
                   {.key = node.farm_key(), .is_coordinator = true}),
        loop_([this] { runtime_.run(); }) {}
  ~GatewayThread() {
    runtime_.stop();
    loop_.join();
    runtime_.join_pools();
  }

  void set_leader(const Address& leader) {
    runtime_.post([this, leader] { gateway_.set_leader(leader); });
  }
  void handle(pb::ApiRequest request, Reply::Answer answer) {
    runtime_.post([this, request = std::move(request), answer = std::move(answer)]() mutable {
      gateway_.handle(std::move(request), std::move(answer));
    });
  }
  // Wraps the answer to a request for the coordinator's description.
  Reply::Answer with_its_trouble(Reply::Answer answer) {
    return [this, answer = std::move(answer)](pb::ApiResponse response) {
      runtime_.post([this, answer, response = std::move(response)]() mutable {
        if (const std::string trouble = gateway_.trouble(); !trouble.empty())
          response.mutable_coordinator()->add_port_troubles(trouble);
        answer(std::move(response));
      });
    };
  }

 private:
  AsioRuntime runtime_;
  TcpTransport transport_;
  Gateway gateway_{runtime_, transport_, std::bind_front(open_object_store, std::ref(runtime_))};
  std::thread loop_;
};

void add_limit_options(CLI::App& command, JobLimits& limits) {
  const auto add_count = [&](const char* name, uint32_t& count, const char* description) {
    const auto take = [&count](const std::string& text) {
      count = static_cast<uint32_t>(parse_whole_number(text, 1, JobLimits::kMostJobs));
    };
    add_parsed_option(command, name, take, description)
        ->type_name("N")
        ->default_str(std::to_string(count));
  };
  add_count(
      "--queue", limits.unfinished_jobs,
      "Refuse jobs past this many unfinished ones. Of this and the next two, an artist may take "
      "more only while holding less than is left");
  add_count("--kept-jobs", limits.jobs, "The most jobs to have, with those that have ended");
  add_size_option(command, "--image-space", limits.image_bytes,
                  "The most for one copy of all images. The workers' disks may allow less");
  const auto take_time = [&limits](const std::string& text) {
    limits.keep_images = std::chrono::seconds(parse_whole_number(text, 1, UINT32_MAX));
  };
  add_parsed_option(
      command, "--keep-images", take_time,
      "Keep a finished image this long whatever happens, and then until the farm is half full")
      ->type_name("SECONDS")
      ->default_str(fmt::format("{:.0f}", seconds(limits.keep_images)));
}

// A chunk passes through several buffers in a gateway, and each that is mapped afresh costs
// hundreds of page faults.
void keep_chunks_in_the_heap() {
  mallopt(M_MMAP_THRESHOLD, 4 * kMegabyte);
  mallopt(M_TRIM_THRESHOLD, 16 * kMegabyte);
}

Reply::Answer with_health_of_secrets(Reply::Answer answer, const Bits256& key,
                                     const TokenCache& tokens) {
  const std::string fingerprint = to_hex(sha256(bytes_of("fingerprint of " + to_hex(key))));
  return [answer = std::move(answer), fingerprint,
          report = tokens.report()](pb::ApiResponse response) {
    if (response.has_coordinator()) {
      response.mutable_coordinator()->set_key_fingerprint(fingerprint);
      response.mutable_coordinator()->set_tokens_trouble(report.trouble);
      response.mutable_coordinator()->set_tokens_fingerprint(to_hex(report.fingerprint));
    }
    answer(std::move(response));
  };
}

Reply::Answer with_probe(Reply::Answer answer, std::string_view probe) {
  if (probe.empty()) return answer;
  return [answer = std::move(answer), hash = hash_text(probe)](pb::ApiResponse response) {
    response.mutable_coordinator()->set_store_probe(fmt::format("{:016x}", hash));
    answer(std::move(response));
  };
}

void run_coordinator(const CoordinatorCommand& command) {
  keep_chunks_in_the_heap();
  const NodeOptions& node = command.node;
  const CoordinatorAccess access(node, command.http, command.etcd);
  const std::optional<Bits256>& key = access.key;
  const std::string& url = access.url;
  std::optional<HttpServer::Security> security;
  if (node.secrets) {
    make_only_private_files();
    const TokenStore store = node.secrets->tokens();
    security = {*access.tls, std::make_shared<TokenCache>(store, store.read())};
  }

  AsioRuntime runtime(node.name, kComputeThreads, node.log);
  EtcdMetadata metadata(runtime, command.etcd.urls, access.etcd);
  TcpTransport transport(runtime, node.listen, node.advertised_host(node.listen),
                         {.key = key, .is_coordinator = true});
  GatewayThread gateway(node, command.gateway_port);
  const uint64_t kernel = kernel_probe();
  std::atomic<bool> leads = false;
  const auto on_leader = [&](const Address& at) {
    leads = at == transport.address();
    gateway.set_leader(at);
  };
  const auto open_store =
      std::bind_front(open_store_of_a_node, std::ref(runtime), node.secrets.has_value());
  CoordinatorOptions options{.name = node.name,
                             .url = url,
                             .kernel = kernel,
                             .limits = command.limits,
                             .replicas = command.replicas,
                             .keep_unused = command.keep_unused,
                             .library_memory = command.library_memory,
                             .address = transport.address(),
                             .on_leader = on_leader,
                             .copies = command.copies,
                             .store = command.store,
                             .open_store = open_store};
  if (security)
    options.pool_revocations = std::bind_front(&TokenCache::pool_revocations, security->tokens);
  const auto writer = std::make_shared<FrameWriter>(runtime);
  options.outputs_location = command.outputs;
  options.outputs = writer;
  Coordinator coordinator(options, runtime, transport, metadata);
  CoordinatorRegistry registry(options, runtime, metadata);
  std::optional<RevocationList> revocations;
  if (security) revocations.emplace(security->tokens, runtime, metadata);
  MemberWatch watch(command.etcd.urls, access.etcd);
  const auto handle_on_loop = [&](pb::ApiRequest request, Reply::Answer answer) {
    runtime.post([&, request = std::move(request), answer = std::move(answer)]() mutable {
      coordinator.handle(std::move(request), [&, answer](pb::ApiResponse response) {
        if (response.has_farm()) {
          *response.mutable_farm()->mutable_etcd() = watch.report();
          for (const std::string& known : registry.urls())
            response.mutable_farm()->add_coordinators(known);
        }
        if (response.has_coordinator()) {
          for (auto& member : *response.mutable_coordinator()->mutable_etcd() = watch.report()) {
            if (member.up()) member.set_refusal(metadata.refusal_to_write());
          }
        }
        answer(std::move(response));
      });
    });
  };
  const auto handle = [&](pb::ApiRequest request, Reply::Answer answer) {
    if (is_for_a_gateway(request)) return gateway.handle(std::move(request), std::move(answer));
    if (!request.has_coordinator()) return handle_on_loop(std::move(request), std::move(answer));
    // The doctor asks this, and a rolling restart goes by its word.
    if (security) answer = with_health_of_secrets(std::move(answer), *key, *security->tokens);
    answer = gateway.with_its_trouble(std::move(answer));
    const auto describe = [handle_on_loop, request, answer](std::string_view probe) {
      handle_on_loop(request, with_probe(answer, probe));
    };
    watch.refresh([&runtime, &coordinator, describe] {
      runtime.post([&coordinator, describe] { coordinator.read_probe(describe); });
    });
  };
  if (security) {
    security->doubt = [&](const pb::ApiRequest& request) {
      if (!revocations->has_been_read() && !request.has_coordinator())
        return "it has not yet heard from etcd";
      // A leader that is cut off from etcd resigns, but a standby's gateway would go on for ever.
      if (is_for_a_gateway(request) && !leads && !revocations->is_fresh())
        return "it has lost touch with etcd";
      return "";
    };
  }
  writer->connect(handle);
  const HttpServer server(command.http, security, handle);
  const std::jthread rotation =
      command.logs.empty() ? std::jthread() : keep_rotating_logs(command.logs);
  run_until_stopped(runtime,
                    fmt::format("at {} and {}; kernel {:016x}", transport.address(), url, kernel));
}

}  // namespace

void add_coordinator_command(CLI::App& program) {
  const auto options = std::make_shared<CoordinatorCommand>();
  CLI::App& command =
      *program.add_subcommand("coordinator", "Run one coordinator, in the foreground");
  options->node.add_to(command);
  add_address_option(command, "--http", options->http,
                     "Where clients connect. With --secrets they need TLS and a token");
  command
      .add_option("--gateway-port", options->gateway_port,
                  "Where other nodes send the images and other bulk data that it carries for "
                  "clients, on the host of --listen (default: any free port)")
      ->type_name("PORT");
  command
      .add_option("--etcd", options->etcd.urls,
                  "Each etcd member, as https://HOST:PORT, or http:// without secrets")
      ->type_name("URL,")
      ->delimiter(',')
      ->required();
  command
      .add_option("--etcd-user", options->etcd.user,
                  "The user to log in as, if etcd has authentication enabled")
      ->type_name("NAME");
  command
      .add_option("--etcd-password-file", options->etcd.password_file,
                  "Its first line is that user's password")
      ->type_name("FILE");
  add_replicas_option(command, [options](const std::string& text) {
    options->replicas = ReplicaAllowance::parse(text);
  });
  add_copies_option(command, [options](uint32_t copies) { options->copies = copies; });
  add_store_option(command, [options](const std::string& store) { options->store = store; });
  add_outputs_option(command, [options](const std::string& place) { options->outputs = place; });
  command
      .add_option(
          "--rotate-logs", options->logs,
          fmt::format(
              "Keep each etcd-*.log, coordinator-*.log and worker-*.log in this folder under {}, "
              "with what came before in *.log.1",
              format_size(kMaxLogBytes)))
      ->type_name("DIR");
  const auto take_time = [options](const std::string& text) {
    options->keep_unused = std::chrono::seconds(parse_whole_number(text, 60, UINT32_MAX));
  };
  add_parsed_option(
      command, "--keep-unused", take_time,
      "Keep older versions of scenes, abandoned pushes and blobs of no scene this long")
      ->type_name("SECONDS")
      ->default_str(fmt::format("{:.0f}", seconds(options->keep_unused)));
  add_size_option(command, "--library-memory", options->library_memory,
                  "The most memory for what the leader knows of all the farm's scenes");
  add_limit_options(command, options->limits);
  command.footer(
      "Run two or more. One is elected to lead, and the others stand by. All carry bulk data.");
  command.callback([options] { run_coordinator(*options); });
}

}  // namespace ferry
