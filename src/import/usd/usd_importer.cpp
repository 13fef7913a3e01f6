#include "import/usd/usd_importer.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <tbb/task_arena.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/system/child_process.h"
#include "base/system/installation.h"
#include "import/byte_source.h"
#include "import/usd/stream.h"

namespace ferry {

// The folder translator/ as a zip file, which Python can run. The build makes it.
ByteView usd_translator_archive();

namespace {

constexpr int kArchiveDescriptor = 3;

// As translator/request.py takes it.
std::string request_for(const std::filesystem::path& path, const ImportOptions& options,
                        uint64_t memory) {
  nlohmann::json request = {{"variants", options.variants},
                            {"camera", options.camera},
                            {"file", path.string()},
                            {"memory", memory},
                            {"threads", tbb::this_task_arena::max_concurrency()}};
  if (options.frame) request["frame"] = *options.frame;
  if (options.shutter) request["shutter"] = *options.shutter;
  if (options.needs_vectors) request["needs_vectors"] = true;
  if (options.forgoes_vectors) request["forgoes_vectors"] = true;
  return request.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

[[noreturn]] void explain_early_end(const std::string& file, int status) {
  if (!WIFSIGNALED(status)) throw Failure("{}: the USD translator failed", file);
  const int signal = WTERMSIG(status);
  if (signal == SIGSEGV || signal == SIGBUS || signal == SIGABRT)
    throw BadInput("{}: USD's library crashed on it, so one of its layers may be damaged", file);
  throw Failure("{}: the USD translator was ended by signal {}", file, signal);
}

}  // namespace

ImportedShot import_usd(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                        const ImportOptions& options) {
  const std::string file = ByteSource::of_file(path).name();
  const std::filesystem::path python = wheel_environment("usd") / "bin/python";
  File archive = create_file_in_memory("translator");
  archive.write_at(0, usd_translator_archive());
  const uint64_t share = sink.importer_memory() / 2;  // For each of the two processes.

  std::pair<File, std::optional<File>> pipe = create_pipe();
  // Its end for reading stays open here, so a write is safe even if the translator has died.
  const std::pair<File, File> answers = create_pipe();
  // With -I, a studio's PYTHONPATH cannot bring in another version of the library.
  ChildProcess translator({python, "-I", fmt::format("/proc/self/fd/{}", kArchiveDescriptor),
                           request_for(path, options, share)},
                          {{STDIN_FILENO, &answers.first},
                           {STDOUT_FILENO, &*pipe.second},
                           {kArchiveDescriptor, &archive}});
  pipe.second.reset();

  const auto read_bytes = [&](std::span<uint8_t> into) { return read_fully(pipe.first, into); };
  // An answer is shorter than PIPE_BUF, so it is written whole and at once.
  const auto reply = [&](std::string_view line) {
    if (write(answers.second.descriptor(), line.data(), line.size()) < 0)
      throw Failure("{}: cannot write to the USD translator", file);
  };
  std::optional<ImportedShot> shot =
      usd::pour_stream(read_bytes, file, share, sink, warnings, reply);
  const int status = translator.wait();
  if (!shot) explain_early_end(file, status);
  return std::move(*shot);
}

}  // namespace ferry
