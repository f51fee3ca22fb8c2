#!/usr/bin/env bash
# Usage: build.sh PRODUCT_HOME OUTPUT_DIRECTORY. Writes OUTPUT_DIRECTORY/load.jar.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$2/classes"
python3 "$source_directory/generate_formats.py" "$2/Versions.java"
javac -J-XX:TieredStopAtLevel=1 -proc:none -nowarn -d "$2/classes" -cp "$1/lib/*" "$2/Versions.java" "$source_directory"/*.java
jar --create --file "$2/load.jar" --main-class BuildFormats -C "$2/classes" .
gcc -O2 -shared -fPIC -o "$2/inject_faults.so" "$source_directory/inject_faults.c" -ldl
