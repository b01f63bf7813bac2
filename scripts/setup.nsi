; Installs the worker for this user alone. Its identity and receipts are elsewhere, and are never touched.
Target amd64-unicode
!include LogicLib.nsh
ManifestDPIAware true
SetCompressor lzma
Name "Shoal ${VERSION}"
OutFile "${OUT}"
RequestExecutionLevel user
Page license
Page instfiles
UninstPage uninstConfirm
UninstPage instfiles
LicenseData "${APP}/LICENSE"
AutoCloseWindow true
UninstallText "This removes Shoal and its slices. Your identity, to which your credit belongs, stays in $APPDATA\shoal."

!define WINDOWS "Software\Microsoft\Windows\CurrentVersion"
!define PYTHON '"$INSTDIR\$Program"'
!define DESKTOP "-m shoal.cli.desktop"

; Its processes are ended by name, and an administrator can end anybody's. So each user's has its own name.
Var Program

; The folder is emptied, so nobody may choose another.
!macro FixFolder
    StrCpy $INSTDIR "$LOCALAPPDATA\Programs\Shoal"
    FindFirst $0 $Program "$INSTDIR\shoal-lender*.exe" ; The user may have had another name then.
    FindClose $0
!macroend

!macro EndProcesses
    ${If} $Program != ""
        nsExec::Exec '"$SYSDIR\taskkill.exe" /F /IM "$Program"'
        Sleep 1000
    ${EndIf}
!macroend

!macro RemoveProgram
    SetOutPath $TEMP
    !insertmacro EndProcesses
    !insertmacro EndProcesses ; The keeper may just have started a worker.
    RMDir /r $INSTDIR
!macroend

Function .onInit
    !insertmacro FixFolder
FunctionEnd

Function un.onInit
    !insertmacro FixFolder
FunctionEnd

Section
    !insertmacro RemoveProgram
    SetOutPath $INSTDIR
    File /r "${APP}/*"
    UserInfo::GetName
    Pop $0
    StrCpy $Program "shoal-lender-$0.exe"
    Rename "$INSTDIR\pythonw.exe" "$INSTDIR\$Program"
    WriteUninstaller "$INSTDIR\uninstall.exe"
    WriteRegStr HKCU "${WINDOWS}\Uninstall\Shoal" "DisplayName" "Shoal"
    WriteRegStr HKCU "${WINDOWS}\Uninstall\Shoal" "DisplayVersion" "${VERSION}"
    WriteRegStr HKCU "${WINDOWS}\Uninstall\Shoal" "UninstallString" '"$INSTDIR\uninstall.exe"'
    WriteRegStr HKCU "${WINDOWS}\Run" "Shoal" '${PYTHON} ${DESKTOP} keep'
    CreateShortcut "$SMPROGRAMS\Shoal.lnk" "$INSTDIR\$Program" "${DESKTOP}"
    IfSilent 0 +3
        Exec '${PYTHON} ${DESKTOP} keep'
        Return
    Exec '${PYTHON} ${DESKTOP}'
SectionEnd

Section Uninstall
    ExecWait '${PYTHON} -m shoal worker pause 1m' ; It settles its credit first.
    !insertmacro EndProcesses
    ExecWait '${PYTHON} ${DESKTOP} delete-slices' ; Their folder may hold the user's own files too.
    !insertmacro RemoveProgram
    Delete "$SMPROGRAMS\Shoal.lnk"
    DeleteRegValue HKCU "${WINDOWS}\Run" "Shoal"
    DeleteRegKey HKCU "${WINDOWS}\Uninstall\Shoal"
SectionEnd
