#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/system/file.h"

namespace ferry {

// A file that has no name on any disk, and is gone once it is closed.
File create_file_in_memory(const char* name);

// Returns the end for reading, and the end for writing.
std::pair<File, File> create_pipe();
// Returns how much it has filled, which is less only at the end.
size_t read_fully(const File& pipe, std::span<uint8_t> into);

// Another program, which is killed if it is still running when this is destroyed.
class ChildProcess {
 public:
  // It gets each of `files` as the descriptor that is its key, and shares this process's standard
  // streams unless those are among them. Throws Failure if it cannot be started.
  explicit ChildProcess(std::vector<std::string> command,
                        const std::map<int, const File*>& files = {});
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  // Waits for it to end, and returns its status as `waitpid` gives it, which is zero for success.
  int wait();

 private:
  pid_t id_ = 0;  // Zero once it has ended.
  int status_ = 0;
};

}  // namespace ferry
