#Requires -RunAsAdministrator
<#
.SYNOPSIS
Installs the meshrelay attendee agent for all users and starts it at each logon.
.PARAMETER Config
The agent.yaml that meshrelay init wrote.
#>
param([Parameter(Mandatory)][string]$Config)
$ErrorActionPreference = 'Stop'

$name = 'meshrelay agent'
# Unlike ProgramData, only administrators can create files here.
$directory = Join-Path $env:ProgramFiles 'meshrelay'
$program = Join-Path $directory 'meshrelay.exe'
$installedConfig = Join-Path $directory 'agent.yaml'

# A running agent locks its executable.
Get-Process -Name meshrelay -ErrorAction SilentlyContinue | Where-Object Path -eq $program | Stop-Process -Force -PassThru | Wait-Process
New-Item -ItemType Directory -Force -Path $directory | Out-Null
Copy-Item -Force (Join-Path $PSScriptRoot 'meshrelay.exe') $program
Copy-Item -Force $Config $installedConfig

Remove-NetFirewallRule -DisplayName $name -ErrorAction SilentlyContinue
New-NetFirewallRule -DisplayName $name -Program $program -Direction Inbound -Protocol UDP -Action Allow | Out-Null

# conhost --headless hides the console window. S-1-5-32-545 is the group Users. Priority 4 is normal.
$action = New-ScheduledTaskAction -Execute "$env:SystemRoot\System32\conhost.exe" -Argument "--headless `"$program`" attendee --config `"$installedConfig`""
$settings = New-ScheduledTaskSettingsSet -AllowStartIfOnBatteries -DontStopIfGoingOnBatteries -ExecutionTimeLimit ([TimeSpan]::Zero) -Priority 4
$principal = New-ScheduledTaskPrincipal -GroupId 'S-1-5-32-545' -RunLevel Limited
Register-ScheduledTask -Force -TaskName $name -Action $action -Trigger (New-ScheduledTaskTrigger -AtLogOn) -Settings $settings -Principal $principal | Out-Null
