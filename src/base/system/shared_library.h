#pragma once

#include <dlfcn.h>

#include "base/error.h"

namespace ferry {

// A library that only the processes which use it pay for. It is never unloaded, since its threads
// may outlive a call into it. Both constructors throw Failure, which calls it `what`.
struct SharedLibrary {
  template <typename Signature>
  class Function {
   public:
    Function(const SharedLibrary& library, const char* name)
        : address_(reinterpret_cast<Signature*>(dlsym(library.handle, name))) {
      if (address_ == nullptr) throw Failure("{} has no function {}", library.what, name);
    }

    auto operator()(auto... arguments) const { return address_(arguments...); }

   private:
    Signature* address_;
  };

  SharedLibrary(const char* path, const char* description)
      : handle(dlopen(path, RTLD_NOW | RTLD_LOCAL)), what(description) {
    if (handle == nullptr) throw Failure("{} cannot be loaded: {}", what, dlerror());
  }

  void* handle;
  const char* what;
};

}  // namespace ferry
